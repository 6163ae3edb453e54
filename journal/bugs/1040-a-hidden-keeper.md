# Bug 1040: a container hides the keeper

**Found by** asking what the fix of [977](977-a-socket-in-another-folder.md) had left out.

**How it showed.** Three owners restarted together, each in a PID namespace of its own and with another `socket`. They registered new pools, the masters gave the kept ones up, and the pins were lost.

**Cause.** An owner [looks for a left pool](../finding-a-left-pool.md) through `/proc`, which shows it no keeper there.

**Options.**

| Option | Verdict |
|---|---|
| A note in `state_dir` says where the keeper listens | The new container may lack that folder, or have another one at that path. It could then only refuse for the rest of the boot, even after the keeper's death. |
| A lock on a file that all containers share, such as a namespace's | It needs no folder, but any container on the host could take the lock and keep the owner out. |
| **A lock on the owner's folders, whose files the keeper holds with the pool** | It ends exactly with the pool, needs no path and no write, and a keeper of any release holds it. |

**Fix.** The last (`pool_trace.h`). The folders are those of `state_dir`, `socket` and `credentials`, and any one that the next run still has is enough.
A second lock, which only the running owner holds, lets a namesake replace an owner that runs, as before.

**What remains,** both only where the keeper's process is hidden. A pool that 0.3 ran last has no trace. And a run that shares none of the three folders with the last one cannot be told from one on another machine.

**Test.** `test_a_hidden_keeper_is_noticed_through_any_one_folder`, and the two that follow it. The first of those shows what remains.
