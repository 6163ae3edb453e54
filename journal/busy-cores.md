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
