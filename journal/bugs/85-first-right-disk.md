# Bug 85: the first right disk cleared all the other backups

**Found by** a check of [bug 66's fix](66-idle-groups-on-backups.md).

**How it showed.** Every master ran on a backup. One right disk went back, and later the masters were stopped one by one, that one first, and started on their right disks.
Meanwhile idle shards had saved puts on the two backups alone. The right disks lacked those, the fleet stopped, and only a reset went on.

**The cause.** An owner took a suspect master for one that only lags as soon as another voter had what it lacked.

**The fix.** Once an owner has found most masters suspect, with every voter of some group, it knows that they do not just lag. It remembers those disks, also across links, and clears each only
when that one lacks nothing. Idle shards are then led by the right disk or by nobody.

**What we did not do.** To ask always that most voters have what was seen would keep owners off a follower that is only cut off, in fleets that have never seen a backup.

**Tests.** `SuspectDisksTest.TheFirstRightDiskClearsNoneOfTheOtherBackups` and `test_the_first_right_disk_lets_nothing_be_saved_on_the_other_backups_alone`.
The first catches the sabotage switch `remember-backups`, and `suspects.pml` has the rule.

**The cost.** While one right disk runs among backups, it alone serves the idle shards.

**What is left.** An owner that never heard all the backups at once still takes them for laggards, as in bug 66. And if the first right disk can be elected, the backups catch up and take new writes.
The other right disks are then old backups themselves, and to put most of them in at once is [bug 60](60-every-voter-restored.md) again. The guide now says to swap no disk that has caught up.
