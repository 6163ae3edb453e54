# Bug 96: where every disk was slow, the groups went round and served nothing

**Found by** a check of the fix of [bug 88](88-failed-handover-repeated.md), as a lead, and shown on real processes by a check of the core.

**How it showed.** Each sync of each master's log took 550 or 800 ms. Within ten seconds most keys took no put, and stayed so. Three masters changed leaders over 100 times in 40 s.
Nothing was lost, and no answer was wrong.

**The cause.** The log syncs its manifest too, so such a disk makes headway every 1.1 to 1.6 s, and counts as stalled for a part of each round. Each leader then handed over to a peer that was in the other part.
And the elections seldom ended, since followers campaigned again sooner than a vote could be synced.

**The fix.** A master whose disk has kept it waiting for half a second is not steady for the next 3 s, so no group is handed to it by choice. A leader whose own disk has stalled takes such an heir only after 3 s without headway.
A campaign is given at least twice the time that the disk has taken in each of its last two rounds.

**The tests.** `SlowDisksTest`, and `test_every_key_takes_puts_while_all_the_masters_disks_are_slow`. With the fix, three and five real masters changed no leader at 550 and 800 ms. At 1.2 s they changed once, and no key waited for over 10 s.

**What the fix broke.** With no steady heir, a leader that the map had left out stayed too, so `poolkv remove-master` did not end while the disks were slow. Such a leader now takes any heir.
A check of the fix found that, and `ALeaderThatIsNoLongerPlacedGoesThoughNoTransferTargetIsSteady` shows it.

A master with a fast disk among slow ones also gave their votes too little time, and a fifth of the keys or more took no put for 40 to 100 s. So the wait now doubles with each term that ends without a leader, up to 6.4 s.
With three slow disks of four, every key then took a put within 15 s. With syncs of 1.5 to 2.5 s on a busy machine, it took up to half a minute. The test is `TheOnlyMasterWithAFastDiskGivesTheOthersTimeToVote`.

**The cost.** A leader whose disk has stopped keeps its groups for 3 s, not one, if none of its peers is steady. It commits on their disks meanwhile. A master gets its groups back 3 s after its last slow sync at the earliest.
After six elections in a row have failed, the next may come 13 s later, even if their cause has passed. While disks are slow, the groups stay where they are, even if one master has them all.

**What is left.** Disks that take over 3 s for each headway count as stopped.
