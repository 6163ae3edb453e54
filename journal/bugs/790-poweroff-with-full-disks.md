# Bug 790: a host with a full disk does not power off without masters

Found by a check of the fixes of bugs 684 and 706. Nothing is lost.

**The cause, by reading.** Its pool has values that the disk lacks, and room for them takes a committed eviction.

**The fix** is [the charge](../tails-and-charges.md#the-charge): those evictions commit before the copies are taken.

**The test** is in tests/cluster/disk/test_poweroff_with_full_disks.py.
