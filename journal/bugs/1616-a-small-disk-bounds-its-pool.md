# Bug 1616: a disk that is smaller than its pool bounds what its owner holds

It is open, and was first listed as N19.

**Found by** a review of changed tests. One that had kept 48 values beside a small disk in 0.3 had come to accept 12.

**Cause.** Each copy is charged its room on the disk, so that a stop can write all without a master. A small disk's evictions so end values that the pool, and the other holder, have room for.

**Options.** None keeps both that promise and the 48 values, since the disk cannot hold them.

| | |
|---|---|
| Refuse such a disk | It breaks settings that work, and a drive's loss can make any disk small. |
| Leave a vacancy for each victim | Repair would bring it back at once, for ever. |
| Let the charge rise to the pool's size, as in 0.3 | Built, and taken out. |

**The attempt.** The disk kept the pins and the newest values. An older one that was in memory gave up only its row. It kept all 48, and the branch `small-disks` has it. It failed in four ways:

1. Such an owner's stop needed the masters, which narrows a promise.
2. Values that waited for a sync displaced each other, so an heir never got ready. One of 600 seeds of the simulator showed that, and it was mended.
3. **It lost values (bug 1615),** as a tester of the disks showed on ext4 and XFS. A displaced row's pages were used again before its clear was durable. After a power cut the row was back, its record still named this holder, and it counted as a copy. 10 to 40 of 168 values went with the other holder's removal. Without the attempt a value is evicted before its row ends.
4. It was incomplete. After a reboot the rows are not in memory, so to displace one evicted its value, beside a pool that was nearly empty. That took all 56 old values.

Another attempt must hold a displaced row's pages until a sync, and skip a write rather than evict while the pool has room. The first cost would remain.

**Tests.** `test_a_small_disk_evicts_nothing_that_a_large_one_has` demands all 48, and is expected to fail. `test_a_stop_evicts_nothing_from_a_small_disk_beside_a_large_one` holds what is kept today.
