# No yields and no batches

**The problem.** An inference host's cores are always busy, and every figure of ours was from idle ones. There, three ways to give a core
away had each seemed free:

| What gave its core away | What it had gained on idle cores |
|---|---|
| A thread that polls for an answer yielded between two looks. | Never measured by itself |
| A thread that copies a save yielded after each block. | [5 to 10% of a restore's p99](waiting-for-cores.md#second-trials) |
| The threads for saves and large reads ran as `SCHED_BATCH`. | [Nothing clear](wake-ups.md#threads-that-pile-up-on-one-core) |

Beside a thread that computes, each costs the rest of that thread's slice. [Our guess](the-cycle.md#idle-priority-is-not-spare-time) that
scheduling groups made puts slow was wrong.

**The options.** To yield only while our own reads are under way would still give the core to whoever the kernel picks, which on such a host
is the engine. So all three are deleted.

**The figures.** These are three runs each of 1c03806e and 494db802, in turn, on a quiet VM with 32 AMD EPYC cores. The replays are encrypted and
read into buffers. "Busy" has a shell loop for each core, and half of `chat`'s usual load. The three deletions were not timed apart.

| ms | Before | After |
|---|---|---|
| `chat`, a restore's p99 | 6.0, 6.7, 6.8 | 6.5, 6.4, 6.5 |
| `chat`, a save's p99 | 20, 19, 19 | 18, 15, 16 |
| Conversations, a restore's p99 | 7.4, 8.1, 7.1 | 7.9, 8.6, 7.0 |
| Conversations, a save's p99 | 192, 560, 136 | 128, 211, 122 |
| Busy `chat`, a restore's p50 | 4.5, 4.7, 4.5 | 2.3, 2.4, 2.2 |
| Busy `chat`, a restore's p99 | 22.5, 24.1, 23.0 | 13.9, 14.3, 12.4 |
| Busy `chat`, a save's p99 | 33, 32, 30 | 19, 20, 16 |
| A lone put of 32 KiB on two cores, idle | 1.4, 1.3, 1.0 | 1.4, 1.1, 1.0 |
| The same beside loops at idle priority | 14.8, 11.5, 14.0 | 5.2, 5.9, 5.3 |
| A delete there | 3.8, 3.6, 3.2 | 5.5, 4.6, 4.4 |
| Fifteen bare wake-ups there | 2.7, 1.6, 1.7 | 3.5, 2.0, 1.8 |
| A lone remote read of 32 KiB, with all daemons on one idle core | 0.56, 0.40, 0.51 | **0.82, 0.74, 0.79** |
| The same, with a loop on the worker's core | 3.3, 2.8, 3.4 | 0.76, 0.76, 0.75 |

**What that broke.** Where the daemons share one core, a thread that polls without yielding keeps that core from the one that has to answer.
So `PollBudget` now charges each poll in vain twice as much as the last, until one is met.
That last change is not in these figures.
