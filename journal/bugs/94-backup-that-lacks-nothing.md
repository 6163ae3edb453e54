# Bug 94: owners saved through a backup that voted in no group that was written

**Found by** a review of the fix of bug 66.

**How it showed.** Six masters were restored from backups, and one was late to start. Each shard leaves one of six out, so one master lacked nothing, and it led an idle shard.
That took 5 of 32 puts. Then all the right disks went back, as the guide said. They lacked those puts, and the owners served no key at all.

**The cause.** An owner gave up on the masters that it did not suspect only while most were suspect, with *every* voter of some group. And the guide told the operator to swap disks
that lacked nothing.

**The fix.**

- Most voters of a group are enough, if they are more than one, and no voter has what they lack. What is committed is on most voters' disks, so that never comes about among good ones.
  Unless the operator has accepted loss by a minority, the voters that an idle shard needs for its first election include most of any other's.
- The owner then follows nobody for as long as one of those disks is linked. The model showed that it would otherwise start again as soon as one backup stopped.
- The status and the guide say to swap only the disks that lack writes.

**Tests.** `test_nothing_is_saved_through_a_backup_that_votes_in_no_shard_that_was_written`, `SuspectDisksTest` and `suspects.pml`. The sabotage switch is `suspect-all`.

**The cost.** While one voter of three is a backup, one has lagged and the third is not heard, an owner uses no shard, though others might have served. If all the voters of one shard are restored,
the whole fleet stops until the right disks are back, the shard is reset, or those masters are stopped.

**What we did not do.** An owner could use no newly linked master until every group that it has seen is vouched for. But then one lost shard would stop all others after each power cut, with no backup anywhere.

**Where an owner still saves.** If it hears too few voters of the written group, or that has only one, the others look just like good disks beside one old one, and it uses them.
Its leader then lacks nothing, so the status does not name that disk, and it stays in: `test_what_is_saved_through_backups_is_kept_if_only_the_disks_that_lack_writes_go_back`.
To swap it all the same is to restore a backup, and stops that shard until it is put back.

We also tried it with six masters, and both owners cut off from all five voters of the written shard. They saved through the sixth, and the five right disks then went back, as the status said.
In 15 runs every such put was kept: with more elections on the right disks, with the owners paused during the swap, and with the sixth master down during it, which the others waited for.
Where that master was the root's observer, the root could [stay without a leader](126-only-empty-entries-differ.md). By reading, the puts are lost if that disk is lost or swapped before the others have caught up,
since those are then all backups from before them. That is [bug 60](60-every-voter-restored.md)'s stop, or bug 18 where no witness is heard.
