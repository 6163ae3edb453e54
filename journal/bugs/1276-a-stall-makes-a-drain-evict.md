# Bug 1276: a short stall made a drain evict what had room

**Found by** `test_a_rolling_restart_evicts_only_what_cannot_fit`, on crowded cores: a later stop took 7 s, and 6 unpinned values went.
Its logs do not show who stalled. A pause of 1.3 s of the one owner with room cost 240 values of 1,010, before runs as well as after. One of 3.5 s of the master cost 170.

**The cause.** An owner whose lease had run out was no target, and its unfinished orders were taken as a sign that it was full. And after one order that had timed out, its room did not count for 10 s. So the drain went to full pools.

**The fix.** A drain waits for the room of an owner whose lease has run out, unless another has room too. That room ceases to count only when orders have failed for 2 s.

**The test.** `Drains.TheOnlySpareRoomIsAwaitedThroughAStallButNotForEver`.

**What remains.** The wait ends 3 s after the lease. Then the drain evicts, since every value must keep all its copies.
