# A native connector for vLLM

Our first backend for vLLM was a tier behind its CPU offloading. Each server kept a private cache,
every block was copied twice, and no server had ever run on it, because that offloading refuses a CPU.
A V1 connector gets the paged cache itself, and runs on vLLM's CPU build. Only the chosen designs were
built, except where this says otherwise, so the options that lost have reasons and no numbers.

## Keeping a page still while it is saved

vLLM reuses a page when its request ends, when the request is preempted, and when a sliding window
moves past it. A save that is still copying would then store another request's bytes under a valid key.

| Option | |
|---|---|
| Copy before the step returns | Every step waits for the pool, and a frozen owner stalls the model. |
| Ask vLLM to delay freeing a finished request | Covers only the first of the three. |
| Wait for the save when a page is about to be reused | The model waits for poolkv just when memory is short. |
| **Take a reference on the page in vLLM's block pool** | Chosen. One mechanism covers all three. |

The price is that late saves keep pages from the engine, so they may hold only half of them. With the
reference taken out, 11 of the 12 tests of late saves and crowded engines failed.

## Chunks

A GPU's block is 16 tokens, which for a large model on eight ranks is a few hundred KiB, and each value
costs a commit. So a value is a chunk of blocks. vLLM's own hit can end inside a chunk, and other
requests may be reading those pages, so a load sends that part of the value to scratch memory. Pages
behind a window go the same way. The scheduler plans every transfer, and a worker knows only keys and
page numbers.

Ranks whose pages are identical, as with latent attention, could share one value. We did not do that:
trusting such a claim gave SGLang's backend a wrong block ([the caller's memory](callers-memory.md)),
and we have no model here on which to check it.

## Keys

vLLM's block hash covers the request. The rest follows the rule of the other backends: every field of
the configuration but a listed few. Two things are in no configuration.

- **The inside of a page.** The CPU's kernels pack a page to suit the instruction set, under one shape
  and one layout's name. So each worker sends a fingerprint of its tensors, backend and device in vLLM's
  handshake, and the scheduler's keys cover all of them.
- **The weights.** A path says nothing once a checkpoint has been overwritten. Hashing whole files
  would add minutes to a start, and modification times differ between hosts, so we sampled each file.
  That gave wrong blocks, and [a digest of the memory](naming-weights.md) has replaced it.

## A failed load

We first looked up again after a failure, and loaded the chunks before the bad one, which treats full
and windowed layers alike. It worked on vLLM 0.32, but 0.36 never takes a second load for a request. Now
a model with only full attention reports the bad pages, and vLLM keeps what came before. Others start
afresh. That is also less code.

## Loads that stop the engine

The test of crowded engines hung now and then. A request holds pages from the start of
its load and cannot be preempted until it runs, and vLLM serves such requests in order. One whose load
had failed needed more pages than it gave back, and those behind it held them.

Our first fix sent that request to the ordinary queue, by answering "ask again" and clearing a flag of
vLLM's. Random bursts then hung again with no failure at all: vLLM reserves too few pages for what a
windowed layer computes after a load. So the connector admits a load only if any admitted request could
be computed afresh while the others keep their pages. That covers both, and touches nothing of vLLM's.

## A reset

poolkv cannot drop a model's blocks. Reporting failure would be honest, but it breaks vLLM's pause and
sleep, and a caller that ignored it would go on with stale blocks. Counting resets in the key would let
updated servers share again, but two servers with the same count need not have the same weights. So a
reset drew a random part for the keys. That cost the server its sharing, and was safe only if someone
asked for the reset. It went with the [digest of the weights](naming-weights.md).

## The tier stays

It takes whatever vLLM's offloading takes, which is more than this connector does, and its copies to a
GPU are vLLM's own. Once the connector has run on a GPU and handles those models, the tier can go.

## Tests, and wrong guesses

- The CPU build is four versions behind, and the newest vLLM's CPU platform needs a Triton that we do
  not have. So the newest is tested with its real scheduler and cache around a stand-in model. Its first
  run found an attribute of requests that had been renamed, and the change to failed loads above.
- vLLM quietly turned our float32 model into bfloat16, whose logits are coarse enough to tie. In
  float32 a hit moves a log-probability by at most 0.00003. The tests allow 0.002, and refuse a prompt
  whose best two tokens are closer than that.
- A server's first answer took 21 s, because log-probabilities go through `torch.compile` even in
  eager mode. The tests turn it off.

## A first benchmark

This is one run of `make bench-vllm` with 128 prompts, **on a machine that other work had overloaded**,
with a load average that fell from over 1,000 to about 200 meanwhile. The rows ran one after another,
under different loads, so it shows that the benchmark works, and the times should not be quoted.

| Cache | First token: median | Mean | p99 | Requests a second | Cached |
|---|---|---|---|---|---|
| vLLM's own alone | 182 ms | 183 ms | 338 ms | 13.2 | 17% |
| poolkv | 73 ms | 116 ms | 399 ms | 20.2 | 72% |
| LMCache on Redis | 127 ms | 208 ms | 1,078 ms | 12.8 | 72% |
| LMCache on poolkv | 137 ms | 196 ms | 1,132 ms | 13.4 | 72% |

Every answer was the same in all four. The most that could have been cached is 72.4%.
