# Bug 580: a start before the mount gives up a last good copy

**Found by** a check of the fixes. Of two owners, one ran for 9 s without its mount, and the other's disk had a damaged
page that nobody had read. After the mount and a restart, 1 value of 300 was not found, though the mounted drive had it
whole. It came with [530's fix](530-a-new-drive-was-never-used.md).

**Cause.** `is_every_value_readable` means only that a live holder is named. `KeptDisk::review` drops the old disk's
claim before repair has read those copies.

**Fix.** To use a disk and to stop awaiting another were one decision, and are now two. Repair fills the stand-in as
before, but the predecessor stays awaited until every shard has been whole. The label would let the next run take the
stand-in for the real disk, so it names no writer until then: see [531](531-stale-files-under-a-mount.md). No stop counts on a stand-in, since
a mount may cover it.

The test on the cores then still lost its value. A repair into the pool had taken the predecessor's place, and an eviction
had left a vacancy there. Such a copy is now handed back, like an inherited one (bug 534).

**Tests.** `test_a_late_mount_saves_a_value_whose_other_copy_is_damaged`, and
`RepairFillsAStandInWhileTheOldDiskIsAwaited`, which catches `await-beside-stand-in`.

**Cost.** If a drive was truly replaced and another holder's copy is damaged, that value gives `Retry` and the owner
stays unready, until the key is overwritten or the owner is started with `--fresh`. The status names it.
