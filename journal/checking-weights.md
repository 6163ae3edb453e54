# A check of the weights that nobody waits for

No block is saved before a check that began after its step has found the weights unchanged ([bug 26](bugs/26-direct-writes-in-vllm.md)). That check was a blocking call from
the scheduler. With a model of 135M on a CPU it took 180 ms, and a first token that hit nothing took 404 ms, against 187 without poolkv.

## The speed of a check

torch widened every word and wrote it out twice: 267 ms for that model, timed alone. One pass of NH under two secret keys, in C++ and without the GIL (9e869453), takes 24 ms,
where a bare read on one core takes 15. It also misses a change less often, 2^-64 for 2^-33. A GPU keeps the sum in torch, since we could test no kernel.

## Off the scheduler's thread

Only the last option was built.

| Option | |
|---|---|
| Sample the weights, or trust torch's count of writes | Weaker: a write through a bare pointer would go unseen. |
| Save first, and delete if the check fails | Another server could load the block meanwhile. |
| A slice of the weights between each two steps | The steps still pay for all of it. |
| **A thread in each worker** | The scheduler orders a reading, and asks after it with later steps. |

- A check releases only the saves of steps that had ended when it began. A later step may compute after its tensors were read.
- Any call that may change or free the weights first waits for the check under way.
- A blocking audit also kept requests from going on from old blocks. So a request with a hit still waits for one that is due, and no other does.
- A step may rearrange the model, so the list of tensors is made between two steps, on the worker's own thread. That takes 3.5 ms for this model as Transformers builds it.

The thread needs a core. With servers of two OpenMP threads each, their front ends and a whole fleet on three cores, a first token took three times a plain server's, as it did
with LMCache. With one thread each, on the same cores, the medians of three rounds were 0.86, 1.11 and 1.05 times a plain server's.

## Measuring it

`make bench-vllm` first had only shortened trials, of two samples each, on three cores of a busy machine. There two plain servers differed by 7% and 15%, so these decide nothing about the aims.
All 12 handovers hit in each.

| Model, threads, worker | Another server's prompt, ms | With LMCache on Redis | No hits: first token | Throughput |
|---|---|---|---|---|
| SmolLM2, 2, in the scheduler's process | 135 | 648 | 110% | 82% |
| SmolLM2, 2, in its own | 394 | 647 | 298% | 100% |
| GPT-2 with prefixes of 768 tokens, 1, in its own | 138 | | 98% | 110% |

Three runs at 42721a13 on a quiet VM with 32 Zen 3 cores gave no figure. With GPT-2, four threads and 24 prompts, neither poolkv's half nor LMCache's
ended within the 190 s that we allowed. Eight or nine cores were busy on average, so they were probably just slow: that processor has no instructions for bfloat16.

In float32, which is now the benchmark's default, DistilGPT2 gave [the figures in the guide](engine-figures.md#vllms-connector) at 58c6b336. Both aims for a request that hits nothing are missed.
We suspected the list of tensors, which is made between two steps. [A profile](vllm-waits.md#where-the-milliseconds-go) cleared it.
