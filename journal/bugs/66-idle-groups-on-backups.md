# Bug 66: idle groups served on backups, and the right disks then lacked their writes

**Found by** a check of the operator's tools.

**How it showed.** Every master was restored from a backup. The shards that had been written since stopped, and the status said to put the right
disks back. The others acknowledged puts meanwhile, so they stopped on the right disks, and only a reset went on. It ended 56 of 71 pinned values.

**The cause.** [Bug 60's verdict](60-every-voter-restored.md) was for each group alone. But one log holds all groups, so disks go back whole.

**The fix.** An owner uses no group of a newly linked master that lacks something which it has seen, unless some voter has that.
[consensus.md](../../spec/recovery.md#backups-of-every-voter) has the rules. Whatever the backups commit by themselves, no owner is a witness of it, so the right disks can
return. A reset empties only the groups that are lost, and the rest then serve again with their values.

**What we did not do.** To have such a master lead nothing is simpler. But it cannot tell a backup from a follower that lags until a census has ended, and
puts would be acknowledged meanwhile. And one owner that is mistaken about one group would stop all groups for everyone.

**A dead end.** At first an owner gave up every master once all the voters of one group were suspect. Where shards have one voter, one old disk then stopped the fleet, as
`test_the_backup_of_a_master_that_a_shard_has_left_does_not_lead_it_too` showed. It now takes more than one suspect.

**Tests.** `tests/cluster/recovery/test_right_disks.py`, `SuspectDisksTest`, `SuspectMasterTest`, and `poolkv-sim --backups`, whose root now stays idle in some runs.
The sabotage switch is `suspect-disks`.

**The cost.** The wire changed: the answer to an owner's sightings has 5 bytes for each group. On backups, idle shards no longer answer gets either. A master that
lags when a link begins is used one round trip later. If the owner then reaches no voter that is up to date in that group, it does without that master
until it does, also for the other groups that it leads. An owner that has followed a false history in one group serves in none until it is restarted.

**What is left** is that of bugs [18](18-old-backups.md) and [62](62-owner-of-a-backup.md), and has their tests. An owner that has seen nothing since the backup
has no reason to suspect it. A new one is kept out only once most linked owners do, since a single owner must not be able to close a fleet. Masters that
vote in no group that was written are [bug 94](94-backup-that-lacks-nothing.md). In each case the right disks then lack what it has seen, and
the status names it. To restart it is enough, and loses only what it saved through the backups.
