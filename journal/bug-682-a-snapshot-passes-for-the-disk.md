# Bug 682: a copy that was made during the last run passes for the disk

**Open.** Found by a tester of the fix of bug 531. Both owners started on snapshots of their disks, and a pin that was put
after those were taken was lost, though the real disks had it.

**Cause.** `KeptDisk::examine` goes by the label's writer, which is the same in both.

**Fixed for a run that has shut down.** The root knows that it closed its disk, and tells its heir. A label of that run that
is still open is then a copy's, and the wait for the real disk goes on.

**What stays.** After a crash, the real disk is open too. Only a count of syncs that the root had committed could tell it from a copy. That was not tried.

The test is `test_a_snapshot_does_not_pass_for_the_disk`.
