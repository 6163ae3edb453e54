# Bug 115: two right disks stayed stopped beside a backup, if one of them lagged

**Found by** the independent check. It is a part of [bug 84](84-one-backup-stops-the-rest.md) that its fix missed.

**How it showed.** Backups of every master elected while no owner was heard. Two right disks of three then went back, of which one had stopped a put earlier, as one nearly always has under load.
Up to 47 of 48 shards stayed without a leader. Nothing was lost.

**The cause.** The census passed over the backup's later term only for a majority that no owner doubted. An owner doubts a disk that lags, too.

**The fix.** It is enough that one of that majority lacks nothing. All must still have applied a proposal that the backup lacks, and that is what shows it to be committed.
The one that is not doubted tells them from two backups beside one right disk.

**The tests.** `BackupsTest.MostGoodDisksGoOnThoughOneOfThemLags`, and rule 8 of [backups.pml](../../spec/backups.pml). `CensusTest` had asserted the stop, and now asserts it where all of the majority are doubted. The fix costs nothing.

**Where it still waited.** If the disk that lags has applied nothing at all in a group since the backup, it cannot be told from a second backup. The third right disk ends that wait, and so does wiping the backup and `poolkv recover --without`.
`test_two_right_disks_go_on_though_one_has_missed_all_that_the_backup_lacks` showed it.

## How it ended

With [the roll call](../roll-call.md#the-four-rules) unheard backups elect nobody, and so gain no later term. A backup is then only a disk that lags. That test passes, and the rule above has gone.
A backup that has elected on a mistaken order must be wiped, and the status names it.
