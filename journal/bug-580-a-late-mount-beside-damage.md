# Bug 580: a start before the mount gives up a last good copy

**Found by** a tester of the fixes. Of two owners, one ran for 9 s without its mount, and the other's disk had a damaged
page that nobody had read. After the mount and a restart, 1 value of 300 was not found, though the mounted drive had it
whole. It came with [530's fix](bug-530-a-new-drive-was-never-used.md).

**Cause.** `is_every_value_readable` means only that a live holder is named. `KeptDisk::review` drops the old disk's
claim before repair has read those copies.

**Open.** No fix was tried.

**Test.** `test_a_late_mount_saves_a_value_whose_other_copy_is_damaged`.
