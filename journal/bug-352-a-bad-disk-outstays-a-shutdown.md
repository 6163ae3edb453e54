# Bug 352: a bad disk outstays a shutdown

**Open.** Found by a tester, who stopped all owners at once. Those with sound disks went within a second. One whose disk hung, had once failed a sync, or was absent, stayed until its second signal. So did those with a value of more than a quarter of their disk, which is never written.

**The cause.** Such an owner drains, and goes only when another holder has answered for each of its values. Those have gone. Their disks have the values, but nothing tells it so: the roster is the same for an owner that was killed before it had written them out.

To go on the roster's word would lose values in just that case. A cure needs the root to commit that a disk was closed.

The test is `test_a_fleet_is_shut_down_though_one_disk_is_unusable`.
