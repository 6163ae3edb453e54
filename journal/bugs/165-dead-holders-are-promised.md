# Bug 165: a block with no live holder was promised, and never saved again

**Found by** killing both holders of a prompt's first block under real vLLM servers.

**How it showed.** `match` went on counting the block, and each load waited two seconds and failed. No engine saved it again, since it seemed to be there.

**Cause.** Silence never ends a value, so the record stays until a holder comes back, restarts or is removed. An inexact lookup went by the record alone.

**Options.**

1. End such a value. Its holders may only be cut off, and a pinned one would be lost.
2. Have the leader say that no holder is live. That needs a new field, and in quorum reads too.
3. Let the asking owner see it in its roster. **Chosen.** The shard must also say that the value is short of copies, so an old roster hides no healthy value.

The answer is the one for a block that is being evicted, which says nothing of the key, and which clients of 0.1 know. An owner that has the bytes in its cache still serves them.
Exact calls are as they were. A save already [replaced such a value](04-save-on-dead-holders.md), unless it is pinned.

**Test.** `test_only_exact_calls_count_a_block_that_has_no_live_holder`.

**Cost.** A restore no longer tries holders that only the masters cannot hear, or a third host's cache. Until the holders count as silent, which takes 1.5 s, it still waits for them.
