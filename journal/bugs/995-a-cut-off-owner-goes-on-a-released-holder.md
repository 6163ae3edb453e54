# Bug 995: an owner that was cut off went on the word of a released holder

**Found by** a second reading of the tests that the new [stops](../stops.md) had deleted, before any release had the fault.

**How it showed.** L has no disk, and H has a sound one. Both are cut off from the masters. S replaces H, which is released once S has synced, and hears of neither. S's machine is lost, and L is told to stop. It went on H's word, and the value was lost with one lost machine. The simulator showed that in 7 seeds of 70.

**The cause.** We had reasoned that a replaced holder with a disk stays a former one. It does so only until its successor has synced. [Bug 980](980-a-cut-off-owner-goes-on-a-lost-disk.md) was the same mistake for receipts, and its fix guarded those alone. The model excuses a loss that the owner has not heard of, so it saw neither.

**The fix.** One rule covers both: without a lease, nothing counts unless the leases ended with a master's farewell. Format 12 has no farewell, so amid an upgrade the owner stays.

**The tests.** `test_nor_does_it_count_on_a_holder_that_is_cut_off_too`, the simulator's story `kReleased`, and `WithoutMastersNoRecordCountsThatIsOlderThanADeath`, which is back from 0.3. That one passes only because no farewell comes in it: the code has no rule about deaths any more.

**What is left.** [A stall](996-an-owner-outwaits-crashed-masters.md) where there is no farewell, and [the same loss](997-a-farewell-outlasts-the-masters-absence.md) where a farewell misleads.
