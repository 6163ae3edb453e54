# Bug 404: a disk that had been left alone was erased when its fleet returned

**Found by** a check of the operator's tools. Masters were formatted on unmounted folders, and then put right. About a
tenth of 500 pins were lost.

**Cause.** An owner that had outlived any fleet erased its disk, without a look at whose that was.

**Fix.** It passes on the id of the fleet that it had joined, and only a disk with that id is erased. The variable has a
new name, so that release 0.2 does not act on it.

**Tests.** `test_a_disk_is_not_erased_when_its_owner_outlives_another_fleet` in tests/cluster/disk/test_unread_disks.py. Since
[bug 1531](1531-a-founding-erases-every-disk.md), no disk is erased without an order.

**Cost.** If the masters are formatted anew while an owner's program has been replaced by another release's, its disk
needs `--fresh`.
