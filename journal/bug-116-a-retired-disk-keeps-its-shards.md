# Bug 116: a retired disk that the root had let go kept its shards for ever

**Found by** a tester of the fix of [bug 99](bug-99-old-hosts-lose-each-other.md). It is older than that fix.

**How it showed.** The only master's host was replaced as the guide says, or all three in a row, and the shards took over two seconds to copy. Most puts failed from then on. No fault was needed, and nothing was lost.

**The cause.** The root is small, and moves first. It then dismissed the old disk, which still led the shards. A leader moves its group only by the root's current map, and this one had none, nor any heir.

**The fix.** A master that has led a shard for a second without a replica of the root tells the others that it is *stranded*. The root's leader takes it in again as an observer, for as long as it leads any shard.
It gets no vote there. And a master that still awaits votes dials every former address, since a stranded one that restarts knows none.

**The tests.** `test_the_only_master_is_replaced_though_its_shards_move_long_after_the_root`, also with a restart of the old host, and `MembersTest.AShardsOnlyVoterPassesItOnThoughTheRootHasDismissedIt`.
The tester's two cases hold too.

**What that missed.** If three such disks restarted, and their own lists were out of date, they could not find each other. None led, so none said that it was stranded. A voter in a shard that has no leader now says so too.
A tester of the fix found that, and `MembersTest.AVoterWhoseShardHasNoLeaderFollowsTheRootThoughThatHasDismissedIt` shows it.

**The cost.** Masters have one more message. Such a replacement takes about two seconds longer, and leaves two more stamps. Owners do not take leases from a master that is not at its name's address, so
a shard whose voters are all being replaced serves again only when a successor leads it.

**Not chosen.** Keeping every predecessor in the root until it has no vote anywhere. The root's leader does not know the voters of every shard, and one restart would have brought the stall back.
