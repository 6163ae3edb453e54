# Bug 792: a put that is under way as the quorum goes keeps its holders on

**Open**, and no fix has been tried. Found by a tester of the fixes of bugs 684 and 706. Nothing is lost.

**The cause, by reading.** An offered copy counts as unwritten, and only a leader ends an offer. Such copies could be written ahead, for the heir's claim to decide.

**The test** is in tests/cluster/disk/test_poweroff_amid_a_put.py.
