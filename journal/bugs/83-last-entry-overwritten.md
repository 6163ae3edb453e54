# Bug 83: backups overwrote the last entry of a right disk

**Found by** a check of [bug 60's fix](60-every-voter-restored.md).

**How it showed.** Every master ran on a backup while no owner was heard, and the right disks went back one at a time. A shard that had taken just one put
since the backup lost it on all of them. When the owners returned, the fleet stopped, and only a reset went on.

**The cause.** A replica keeps what it has *applied* from a leader that lacks it. But that an entry is committed reached a disk only with a later entry. After a restart
an idle group's last proposal looked like one that was never committed, and Raft rightly drops those for a later term.

**The fix.** At each beat, a replica that has applied a proposal which no record yet calls committed writes such a record. It is of a kind that the log already had, and nothing is sent.

**What we did not do.** An empty entry after each burst would cost a round among the masters, and a follower would still learn of the commit no sooner. Commits of
empty entries are not recorded, since to drop those loses nothing.

**Tests.** `test_backups_do_not_overwrite_the_only_put_that_the_right_disks_have_beyond_them` and `BackupsTest.NorIsItIfItsLastEntryIsAllThatTheBackupsLack`.
The second catches the sabotage switch `record-commits`, and `backups.pml` has the rule.

**The cost.** One more sync of the log after a burst of writes, at most 20 times a second for all of a master's groups. No put waits for it to be acknowledged, though the next may queue behind it.
That was reckoned, and not measured.

**What is left** is that of [bug 18](18-old-backups.md): backups that no witness reaches. A disk that stopped within two beats, about a tenth of a second, of a shard's *only* put since the
backup is byte for byte one whose put was never committed, and has to give way like one. Only a second sync before every acknowledgement would tell them apart. All right disks at once,
as the guide now says, or one owner that is heard, are safe even then.
