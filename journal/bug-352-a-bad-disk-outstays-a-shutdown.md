# Bug 352: a bad disk outstayed a shutdown

**Found by** a tester, who stopped all owners at once. Those with sound disks went within a second. One whose disk hung, had once failed a sync, or was absent, stayed until its second signal. So did those with a value of more than a quarter of their disk, which was never written.

**The cause.** Such an owner drains, and went only when another holder had answered for each of its values. Those had gone. Their disks had the values, but nothing told it so: the roster is the same for an owner that was killed before it had written them out.

**The fix.** An owner that has closed its disk with every copy says so in a last heartbeat, and the root commits that. Once no machine takes copies, another counts on it as on an answer. A stop writes a large value if there is free room, and makes room for a pinned one. Otherwise it is [evicted](bug-442-pools-hold-more-than-disks.md).

**Tests.** `test_a_fleet_is_shut_down_though_one_disk_is_unusable`, `test_a_value_of_over_a_quarter_of_the_disk_outlasts_a_shutdown`, and the two `HardStops.AnOwnerWithABadDisk…`.

**The cost.** Two fields in format 12. Nobody can read the copy on a closed disk, so if that has rotted since its last scrub, the value ends with the owner that counted on it. If the root misses the last heartbeat, that owner stays, as before.
