# Bug 601: a full disk evicted values while cleared room lay unused

**Found by** a check of the disk.

**How it showed.** 200 MiB were cleared and 100 MiB put. A third of another namespace's values went.

**The cause.** Cleared rows are swept slowly, so as not to delay reads. Unlike the pool, the disk took its usual victims meanwhile.

**The fix.** Cleared pages count as room on its way, and a write that lacks room drives the sweep, a bounded piece at a time.

**What else was weighed.** The pool searches until it has found room, but a disk may have a hundred times its rows, and the owner would lose its leases. To evict nothing
until the sweep has ended would stop a large disk for good if some small namespace were cleared often. So the disk counts the pages of each generation in each shard,
and knows how much a clear has freed.

**The test.** `test_a_disk_uses_cleared_room_before_it_evicts`

**The cost.** A lookup in a small map for each row that is saved or ended.
