# Bug 126: logs that differed only in empty entries stopped a group

**Found by** a check of [bug 94's fix](94-backup-that-lacks-nothing.md).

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
`BackupsTest.AProposalThatIsYetToBeAppliedIsNotGivenUpWithTheEmptyEntriesBeforeIt`, `CensusTest.ALearnerSetsNoFloorIfTheBestVoterLacksOnlyItsEmptyEntries`, and rules 9 to 12 of [backups.pml](../../spec/backups.pml).

**What that missed.** A check of the fix found that a right disk whose idle log was exactly as long as its leader's never caught up, since no append came to show the conflict.
The leader now sees it for itself: `BackupsTest.AnIdleRightDiskCatchesUpWithBackupsOfAnyLength`.

**The cost.** The wire changed: an answer to a census and a descent each carry one more reign.

**Where it still waited.** Neither case lost a value or gave a wrong answer.

- A replica that has a proposal which the leader lacks keeps it, even if that was never committed, since [it cannot know](83-last-entry-overwritten.md). The wait ends once an owner has seen a later write in that group.
  An owner repeats an undecided put, so a shard mended itself in every trial. The root may be idle for long: `test_a_right_disk_with_an_uncommitted_order_follows_the_backups`. A new owner ended that wait, and so did starting the master empty.
  If most voters are such, the way on is to put the other disks back too, unless values were saved through them. The status and the guide say so.
- With six masters or more, the backups may record in the root that an owner is silent. If an observer of the root then stays on its backup, what it has applied sets a floor that no right disk reaches:
  `test_right_disks_go_on_beside_a_backup_of_the_roots_observer`. Its right disk ended that wait, and so did an empty one. Only to stop it is not enough: in one trial the root then went on, but values stayed short of copies.

**What we did not do.** The replica could drop its proposal, and the census could pass over the observer. But swap which disks are the backups, and each is the last copy of a committed write, with no owner to say so.
Either rule would turn a wait into a loss.

## How it ended

With [the roll call](../roll-call.md#the-four-rules) unheard backups elect nobody, so they commit no empty entry and record no silent owner. Both tests pass, and no replica gives up what it has applied.
