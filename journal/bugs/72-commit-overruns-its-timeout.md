# Bug 72: `commit_many` went on long after its timeout

**Found by** a check of the clients and connectors.

**How it showed.** With a timeout of 0.01 s, a commit of 15,000 slots of 32 KiB took 0.6 to 0.8 s, and one of 900 slots of 1 MiB took 0.3 s.

**The cause.** Only the copy looked at the deadline. For each slot that was too late, the call still mapped and unmapped its room, unmapped its buffer, and gave
the room back in a message of its own. The buffers came with the fix of [bug 27](27-stray-writes.md).

**The fix.** Once the time has run out, the slots that are left are refused untouched. Their room goes back in batches, and a thread of its own unmaps their buffers.
A `reserve` that meets the limit of open slots waits for that thread. On a busy machine the same calls now take 0.02 to 0.03 s and 0.012 s, as `put_many` does.

**What failed.** A first version left each buffer with its slot until that was dropped. A caller who reserved again while still holding the old slots was then
refused for having too many.

**The tests.** `test_a_commit_whose_time_has_run_out_leaves_its_buffers_to_another_thread` in tests/cluster/integrity/test_stray_writes.py fails without the fix. It compares
the calling thread's time on a core with what it takes to drop as many slots. `Copies.SlotsThatACommitHasNoTimeForAreUsedUpAndKeepOnlyWhatWasToBeKept` checks what is
left of them.

**The cost.** A stray write to such a buffer may not fault at once, though it changes no value.
