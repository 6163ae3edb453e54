# Bug 95: a false history passed for the true one after 256 more leaders

**Found by** a review of the fix of bug 60.

**How it showed.** A fleet's only master ran on a backup while the earlier owners were paused, and new ones wrote through it across 260 restarts. When the earlier owners
came back, nothing stopped. They got not-found for 96 of 96 pinned values, and the status showed no problem.

**The cause.** A replica kept its last 256 reigns, and claimed to have any that was older. The lineage [once did the same](18-old-backups.md) with stamps.

**The fix.** A reign that is no longer listed counts as missing, so no number of leaders makes a false history pass. Nor is a follower's past taken for the leader's
just because that has forgotten. So that a true history all but never stops for this, a replica keeps 8,192 reigns.

**What we did not do.** To keep them all, like stamps, would never stop a true history. But stamps come only with the operator's orders, while leaders can change for ever, and the list is in
every snapshot's header.

**Tests.** `BackupsTest.AnOwnerTellsBackupsFromGoodDisksThoughEitherHasHadHundredsOfLeadersSince`, `CommitHistoryTest.ALongHistoryVouchesForItsLatestTermSpansAndNeverForThoseOfAnother`
and rule 2 of `backups.pml`. The sabotage switch is `doubt-forgotten`. The case on real processes takes over seven minutes, and was run by hand before and after the fix.

**The cost.** The snapshots' header and the bulletins changed, and can each have up to 256 KiB of reigns. An owner that is cut off or paused while one group has 8,192 leaders that write, with no change
of members, stops that group when it returns. The status names it, and to restart it is enough.
