# Bug 935: a torn row released the former holder

**Found by** the simulator's power cut amid moves, in one seed of 400, before any release had [former holders](../former-holders.md).

**How it showed.** With one copy, a drained value's new holder lost its power between its write and its sync. Its heir disowned the value, which was then lost, though the old holder's disk had kept it through the cut.

**The cause.** The cut had kept the row and not its pages. An heir claims an unpinned row unread, and counted it as durable since no write of its own run was unsynced. Its word released the former holder.

**The fix.** A holder vouches only for a row that its own run has written or read. It reads the others when it is asked.

**The tests.** `test_a_row_that_a_power_cut_has_torn_releases_no_former_holder`, the simulator without `prove-inherited-rows`, and variant 13 of `spec/handover.pml`.
