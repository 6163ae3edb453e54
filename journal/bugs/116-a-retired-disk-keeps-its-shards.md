# Bug 116: a retired disk that the root had let go kept its shards for ever

**Found by** a check of the fix of [bug 99](99-old-hosts-lose-each-other.md). It is older than that fix.

**How it showed.** The only master's host was replaced as the guide says, or all three in a row, and the shards took over two seconds to copy. Most puts failed from then on. No fault was needed, and nothing was lost.

**The cause.** The root is small, and moves first. It then dismissed the old disk, which still led the shards. A leader moves its group only by the root's current map, and this one had none, nor any heir.

**The fix.** A master that has had a vote in a shard for a second, and no replica of the root, tells the others that it is *stranded*. The root's leader takes it in again as an observer, for as long as it has such a vote.
It gets no vote there. And a master that still awaits votes dials every former address, since a stranded one that restarts knows none.

**The tests.** `test_the_only_master_is_replaced_though_its_shards_move_long_after_the_root`, also with a restart of the old host, and `MembersTest.AShardsOnlyVoterPassesItOnThoughTheRootHasDismissedIt`.
The check's two cases hold too.

**What we tried first.** At first only a shard's leader counted as stranded. A check restarted three such disks, whose own lists were out of date. They could not find each other, so none led. Then we added the voters of a shard
with no leader. But a successor that was itself replaced was the only heir of a shard that had one, and could not take it without the root. So every voter counts: `MembersTest.AShardsVoterFollowsTheRootThoughThatHasDismissedIt`.

The same check replaced a successor while it was being filled. As a retired learner it opened and dismissed a replica at every beat, and saved a farewell each time. The root's snapshot then waited for minutes behind those.
A replica that had nothing now leaves none: `MembersTest.ARetiredDiskThatIsStillCalledForDoesNotSaveAFarewellAtEachBeat`.

A master says when it is stranded no more. At first the root only forgot that after 3 s, and seed 400500497 of the simulator met so late a change of members.

**The cost.** Masters have one more message. A replacement of a running master whose shards take some seconds to move ends up to two seconds later, and leaves two more stamps. Owners do not take leases from a master that is not at its name's address, so
a shard whose voters are all being replaced serves again only when a successor leads it.

**Not chosen.** Keeping every predecessor in the root until it has no vote anywhere. The root's leader does not know the voters of every shard, and one restart would have brought the stall back.
