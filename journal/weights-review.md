# A review of the weights' digest

Someone who had not written [the digest](naming-weights.md) tried to get wrong tokens past it. Each of the
first five findings gave wrong tokens on real CPU servers. The last two were shown with vLLM's scheduler
around a stand-in for the model. Each has a test that fails without its fix.

| Finding | Who got wrong tokens | Fix |
|---|---|---|
| An adapter was evicted during a request's load, and its files had changed. | That request, with an answer of neither version | A request keeps its slot. |
| The CPU kernels gave an adapter to a request that had none. | That request, and its peers | The two kinds never run together. |
| Two folders had equal weights and other remote code. | The second server | The code is in the name. |
| After an update, a second connector brought back old blocks, which we saved under the new name. | That server, as without poolkv, and every peer | Stay out of the pool until it is reset. |
| After a reload of int8 weights, oneDNN read scales that vLLM had freed. The parameters were right, and so was the name. | That server, as without poolkv, and every peer | Keep, and digest, what a layer had when its kernel took over. |
| One request replaced an adapter with `load_inplace` while another was loading. | The one that was loading | Adapters change only between steps. |
| Two folders had other settings for video. | The second server | Preprocessors are in the name. |

## Adapters

The connector had loaded an adapter at each lookup, and checked the step's adapters after vLLM had planned
it. By then a request could only be kept from others, not started afresh. Worse, the lookups themselves
evicted adapters that were in use, which vLLM alone never does.

We could have kept evicted adapters in the workers' memory, but nothing would have bounded their number.
Instead a request needs a slot before its lookup, as it would soon need one to run, and all loading happens
before the step is planned. That replaced the check after the planning, and a changed adapter no longer
empties vLLM's whole cache. The same gate keeps the two kinds of request apart on the faulty CPU build.
Saving nothing from a mixed step would have left the answer wrong, and vLLM's own cache too.
With five adapters in two slots on two ranks, 18 requests at once gave no wrong answer in three rounds,
while a server without poolkv got all three of its requests with no adapter wrong in each.

## What has to be refused

**Experts on data-parallel engines need not be.** The engines have two moments in common, their start and
the end of a pause, and can exchange digests then. At any other time an engine cannot warn the others, who
may already be waiting for it inside a step, so it stops rather than lend them new experts. The test runs
two such servers. It supplies two collective calls that the CPU build lacks.

**Expert load balancing stays refused.** It moves experts with no call, so a digest by rank would change
all the time. A name by logical expert would solve that, but needs GPUs to test.

**The tier cannot share across tensor-parallel sizes.** Each rank hashes its own shards, after kernels have
packed and padded them, and no digest of those is the same for another split. Only a name that the operator
vouches for could bring that back, which is the guess that the digest replaced.

## What held

GPTQ and int8 models that differ only in their scales, or only in their packed weights, get other names,
and equal ones share. A reload of GPTQ weights joins its peers. Sleep at each level keeps the name, though
on a CPU it only pauses and clears. vLLM's calls for a weight transfer, with a transport that reads a file,
move a server to its new peers. A write from a thread, with no call, was caught by the next audit. Blocks
saved between such a write and that audit can still be wrong: only a checksum of all weights before each
save would close that gap. Nothing was run on a GPU, and no real server ran SGLang or the tier.

## Tests that had become weaker

SGLang's test of keys had lost its draft model, and the test of a slot's released buffer no longer recycled
the pool under it. Both check those again.
