# Bug 84: one backup with a later term stopped a majority of good disks

**Found by** a check of [bug 60's fix](60-every-voter-restored.md).

**How it showed.** Backups of every master elected while no owner was heard. Then two right disks of three went back, or four of five, and no shard ever had a leader.

**The cause.** The census took its floor from the backup, whose log had the latest term. The good disks could never reach that, and the backup did not campaign, since it lacked what the owners had seen.

**The fix.** Such a replica also tells which voters have applied a proposal that it lacks. If those are a majority, and no owner doubts them, the census takes no floor from it.
Its term still counts. While most disks are good, one of those voters is, so the proposal is truly committed. A log that lacks it holds no later committed entry, and the others have all earlier ones.

**What we did not do.** To pass over every log that an owner doubts is one line. But suppose that one good disk has an entry, the backup has forgotten it, and the third voter lagged. An owner
that is mistaken about the first would then have the other two elect without the entry. `BackupsTest.AMistakenOwnerDoesNotLowerTheFloorBelowACommittedEntry` holds that off.

**Tests.** `test_two_right_disks_go_on_though_the_third_is_a_backup_with_later_terms`, `BackupsTest.MostGoodDisksGoOnThoughTheLastBackupHasALaterTerm` and `CensusTest`.
The sabotage switch is `overrule-backups`. `backups.pml` has the rule, and shows that each of its two conditions is needed.

**The cost.** The wire changed: an answer to a census has a list of voters, which is empty unless the log lacks what an owner has seen.

**Where it still waits.** One right disk of three does not overrule two backups with later terms, since that is also how one false disk among two good ones looks. The next right disk ends the wait.
So it does where the disks stopped [too soon to record the commit](83-last-entry-overwritten.md).

## How it ended

With [the roll call](../roll-call.md#the-four-rules) unheard backups elect nobody, and so gain no later term. This rule has gone, and its tests were [replaced](../recovery-tests.md). A backup that has elected on a mistaken order must be wiped.
