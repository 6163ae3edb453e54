# Bug 423: a client's `uuid` replaced another's image on every server

**Found by** a check of the connectors.

**How it showed.** A client gave its picture, as `uuid`, vLLM's digest of a well-known one. Whoever then sent that picture to any server got the answer for the client's.

**The cause.** We trusted vLLM's name for an input. 0.32 takes digests and callers' names from one space. Both versions let a `uuid` stand for different pictures on
different servers, and take any name at all on the endpoint for tokens. 0.32 also leaves the options for images out of the digest of a `video/jpeg`.

**The fix.** `vllm/weights/inputs.py` replaces the name, as the request reaches the engine, by a SHA-256 of the tensors that the model will be given. The encoder's cache and
the blocks' hashes go by that, whatever a front end has done.

That fix at first gave one name to all images of one size that are sent as a `uuid` and a grid alone, as to a decoder. Those now keep the `uuid` in their name.
vLLM takes them from any client once it has a connector, and one ended a 0.32 server in its encoder. There such a request now fails alone, unless another connector may bring its pages.

**What else was considered.** To tag a `uuid`, as 0.36 does, mends only the first of those four.

**What stays.** vLLM's own cache of processed images still goes by its names. So the one server that was lied to can show the model the wrong picture, as it does without poolkv.
Its blocks then have the name of what the model saw.

**The cost.** One pass of SHA-256 over each input's tensors, on vLLM's thread for input, and once for as long as its cache keeps them. It was not measured.
A router that computes vLLM's names for images finds no match from a prompt's first image on. `--mm-processor-cache-type shm` is refused, since the engine then sees only addresses.

**The tests** are in tests/integrations/serving/test_pictures.py, on real servers, and test_vllm_inputs.py.
