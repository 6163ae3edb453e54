# Bug 792: a put that was under way as the quorum went kept its holders on

**Found by** a check of the fixes of bugs 684 and 706. Nothing is lost.

**The cause.** An offered copy counted as unwritten, and only a leader ends an offer.

**The fix.** [A stop](../stops.md) writes undecided copies too, and the heir's claim decides them. The switch `write-undecided` goes without them.

**The test** is in tests/cluster/disk/test_poweroff_amid_a_put.py.
