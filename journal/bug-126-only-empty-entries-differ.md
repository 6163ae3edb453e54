# Bug 126: logs that differed only in empty entries stopped a group

**Found by** a tester of [bug 94's fix](bug-94-backup-that-lacks-nothing.md).

**How it showed.** Every master ran on a backup, and the right disks went back into those that the status named, and no others. With six masters, the root and 30 of 48 shards
never had a leader again. Nothing was lost, and no answer was wrong.

**The cause.** Each election commits an empty entry. So in a group with no proposal since the backup, the two sets of disks have the same state, but other entries at the same indexes.
No owner doubts either side, and nothing else let a replica give up what it had applied. If the leader's log was the longer, the conflict was not even noticed, and Raft sent the same append for ever.
If the backup only observed the group, its later term set a floor that no voter could reach.

**The fix.**

- A replica takes the snapshot of a leader that refutes it, if that snapshot has every proposal and change of members in its whole log, applied or not.
- An append that has another term at the index which the replica has applied counts as refuting it.
- A census takes no floor from a learner whose proposals and changes are those of the best voter's log. Any other voter's would not do, since the best is the one that is elected.

**Tests.** `test_idle_groups_go_on_beside_a_backup_that_differs_only_in_its_elections`, `BackupsTest.AnIdleGroupGoesOnWhicheverOfItsDisksAreBackups`,
`BackupsTest.AProposalThatIsYetToBeAppliedIsNotGivenUpWithTheEmptyEntriesBeforeIt`, `CensusTest.ALearnerSetsNoFloorIfTheBestVoterLacksOnlyItsEmptyEntries`, and rules 9 to 12 of [backups.pml](../spec/backups.pml).

**What that missed.** A tester of the fix found that a right disk whose idle log was exactly as long as its leader's never caught up, since no append came to show the conflict.
The leader now sees it for itself: `BackupsTest.AnIdleRightDiskCatchesUpWithBackupsOfAnyLength`.

**The cost.** The wire changed: an answer to a census and a descent each carry one more reign.

**Where it still waits, by reading.** A replica that has a proposal which the leader lacks keeps it, even if that was never committed, since [it cannot know](bug-83-last-entry-overwritten.md).
If most voters are such, the way on is to put the other disks back too, unless values were saved through them. The status and the guide say so.
