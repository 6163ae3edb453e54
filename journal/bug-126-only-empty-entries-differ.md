# Bug 126: logs that differ only in empty entries stop a group

**Found by** a tester of [bug 94's fix](bug-94-backup-that-lacks-nothing.md).

**How it shows.** Every master ran on a backup, and the right disks went back into those that the status named, and no others. With six masters, the root and 30 of 48 shards
never had a leader again. Nothing was lost, and no answer was wrong.

**The cause.** Each election commits an empty entry. So in a group with no proposal since the backup, the two sets of disks have the same state, but other entries at the same indexes.
No owner doubts either side, and nothing else lets a replica give up what it has applied. If the backup only observes the group, its later term also sets a floor that no voter can reach.

**The way on.** Put the other disks back too, unless values were saved through them. The status and the guide say so.

**The test.** `test_idle_groups_go_on_beside_a_backup_that_differs_only_in_its_elections` is expected to fail.
