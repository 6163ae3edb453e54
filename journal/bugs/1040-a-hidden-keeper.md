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

**The first fix** was the last of those. It left two cases: a pool that 0.3 ran last had no such trace, and a run that shared none of the three folders found none.

**The fix** deletes the trace. The root knows where each keeper is, and [a pool counts as gone only on proof](../finding-a-left-pool.md).

**The third fix.** Until `poolkv upgrade finish` the root knows no place, and there the second fix still guessed. A hidden keeper went unnoticed if a second one listened at the new path, or if its owner had a disk and had crashed.
Now [that too takes proof](../finding-a-left-pool.md#before-format-13). What 0.3 has left no word of is [bug 1290](1290-what-0-3-did-not-note.md).

**Tests.** `test_a_hidden_keeper_is_noticed_though_every_folder_is_new`, and those that follow it. From `test_a_second_keeper_hides_no_first_during_an_upgrade` on, they are of the third fix.
