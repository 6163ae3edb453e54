# Bug 352: a bad disk outstayed a shutdown

**Found by** a check, which stopped all owners at once. Those with sound disks went within a second. One whose disk hung, had once failed a sync, or was absent, stayed until its second signal. So did those with a value of more than a quarter of their disk, which was never written.

**The cause.** Such an owner drains, and went only when another holder had answered for each of its values. Those had gone. Their disks had the values, but nothing told it so: the roster is the same for an owner that was killed before it had written them out.

**The fix.** An owner that has closed its disk with every copy says so in a last heartbeat, and the root commits that. Once no machine takes copies, another counts on it as on an answer. A stop writes a large value if there is free room, and makes room for a pinned one. Otherwise it is [evicted](442-pools-hold-more-than-disks.md).

**Tests.** `test_a_fleet_is_shut_down_though_one_disk_is_unusable`, `test_a_value_of_over_a_quarter_of_the_disk_outlasts_a_shutdown`, and the two `HardStops.AnOwnerWithABadDisk…`.

**Counting on rot.** That first fix counted on a closed disk without its copy having been read. If it had rotted, the value ended with the owner that had the good one in memory. To read a whole disk at each stop would take hours, and an owner does not know whose disk is bad. So before it closes, it asks each other holder which values that one could not leave to its own disk, and reads just those (`ReadBacks`, `ClosedDisks`). A bad row is written again from memory, or else the other holder stays. Tests: `AnOwnerWithABadDiskCountsOnNoCopyThatHasRotted`, which catches `read-back-for-others`, and `test_a_shutdown_beside_a_bad_disk_counts_on_no_copy_that_has_rotted`.

**The cost.** Two fields and two notes in format 12. A stop with a disk takes a round trip longer, and up to 1.5 s if another holder does not answer. If the root misses the last heartbeat, or the reading was cut short by the `drain_timeout`, the owner with the bad disk stays.
