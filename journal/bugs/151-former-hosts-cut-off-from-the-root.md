# Bug 151: former hosts that the root's leader cannot reach keep shards that they cannot serve

**Found by** two checks of the fix of [bug 145](145-a-removed-master-votes-again.md), which at first made it far more likely. It is older than that fix.

**How it shows.** Two masters' hosts are replaced at once while a further master is added. The root moves before the shards, and its leader is then cut off from both former hosts. Up to half of all puts fail for as long as that lasts.

**The cause,** by reading. The root dismisses the former hosts, which still have most of some shards' votes. They need the root's state to go on, and [only the root's leader can take them in again](140-root-misses-the-stranded.md).

**What was tried.** A successor no longer waits behind a newcomer that may not be given a vote. With three masters that took it from 7 runs in 8 to 3 in 8. Before bug 145's fix it was 2 in 8.

**The fix.** It has the cause of bug 147: only the root's leader can take a disk in, and the root was lent only for members. A stranded master now counts as lagging in the root, which goes to a voter that hears it.

**The test.** `test_shards_serve_though_the_roots_leader_is_cut_off_from_two_former_hosts`.

**The cost.** Such shards still stand for about five seconds, until the root has been lent.
