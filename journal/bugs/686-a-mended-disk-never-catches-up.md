# Bug 686: a disk that was mended by a restart never got what it had missed

**Found by** a check of the disk's fixes. After one owner's unusable disk was mended, and the owner restarted with its
pool, it ended 13 to 26 of 50 values that the other holder had on a disk with room.

**Cause.** `DiskCatchUp` waited for the kept pool to be claimed only if the disk had no rows. Otherwise its lap passed
over the unclaimed copies, and it took the disk to have caught up. Their eviction then ended the other copies too.

**Fix.** Every lap waits for the claims. The test then still failed in 4 of 12 runs on busy cores: the lap counted
waiting writes, and not their bytes, so large values were turned away for the backlog. Now it waits for that too.

**Test.** `test_a_mended_disk_ends_nothing_that_the_other_has`.

**Cost.** After a restart, a disk begins to catch up only when the pool and its rows have been claimed.
