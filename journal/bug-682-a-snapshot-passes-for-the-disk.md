# Bug 682: a copy that was made during the last run passes for the disk

**Open.** Found by a tester of the fix of bug 531. Both owners started on snapshots of their disks, and a pin that was put
after those were taken was lost, though the real disks had it.

**Cause.** `KeptDisk::examine` goes by the label's writer, which is the same in both.

**Not tried.** The root knows whether a run has closed its disk, and could tell its heir, whose label would then have to
say so too. After a crash, only a count of syncs that the root had committed could tell.

The test is `test_a_snapshot_does_not_pass_for_the_disk`.
