# Backends for inference engines

## Testing against the real engines without a GPU

The three engines cannot be installed together as they ask: vLLM 0.36.0 pins torch 2.14 and SGLang
1.0.1 pins 2.15, and both bring many GPU kernels. Three environments would each need a torch, which
with its NVIDIA libraries is over 4 GB. So there is one, installed with `--no-deps` from a pinned
list of what the engines import on a CPU.

We expected to get no further than each engine's factory. In fact LMCache's whole server, SGLang's
cache controller with its threads and pools, and vLLM's tiering manager all run on a CPU, so the
tests drive those. They read their JSON from the pages in `docs/`, so it cannot go stale.

## Choices

- **Presence for each key.** A prefix's length is enough for SGLang's KV pool, but LMCache's lookups
  and sliding windows ask about keys beyond a gap. Hence `contains_many`, and a load that restores
  the prefix and then gets the rest.
- **A page is one value.** SGLang hands over a page as 2 pieces, or 2 for each layer. Gathering them
  makes one commit, and a page is never half there.
- **Threads, not the client's queue.** An engine must start while its owner is down, and LMCache asks
  for the completion descriptor before there is any connection. A batch is one blocking call without
  the GIL, so a small pool of Python threads does, and SGLang's blocking calls share the same code.
- **A rest after silence.** SGLang and vLLM look up one request at a time. With a dead owner each
  would wait out the whole deadline, and more than two requests a second would queue without end.

## Wrong guesses

- A first test expected a paused owner to miss at once, and got a hit. That is right: workers read
  its copies until its serving lease ends. The test now waits that second out.
- The Llama test took 164 s on a loaded machine, with eight OpenMP threads for each process. The
  tests now give PyTorch one.
