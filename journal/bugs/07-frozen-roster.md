# Bug 7: shards with a frozen roster

**Found by** the review of 3b8f549's protocol.

**How it showed.** With the link between the root's leader and one other master down, that master's shards repaired nothing, and gave
no lease to a new owner.

**Cause.** A shard takes its roster from its leader's own replica of the root. A master went on leading as long as it had such a
replica, however stale.

**Fix.** A master's reach counts half while that replica has not kept up with a working leader for a second. The rule for poor reach
then hands its groups to a voter that is in step, and keeps them from coming back. Where the root has no leader, all are halved alike, and nothing moves.
It asks for keeping up and not for hearing beats, since a link may be down one way only.

**Tests.** `test_cut_links.py`, which fails on the old daemons, and `ALeaderThatIsCutOffFromTheRootsGivesWay`. The simulator used to judge progress only
after healing. It now also cuts one link between masters, one way or both, restarts an owner, and requires full health with the link still down.

**Cost.** Such a master's shards change leader after 2.5 s, and the others carry its load.

**The second fix.** That left a shard with no voter in step: one with a single voter, or with two of its three on the small side of a split of five masters. Such a master now
has an owner fetch the members from the root's leader, as a *bulletin*. It is sealed, since an owner could otherwise fence the whole fleet for good with a roster from the far future.

A stale roster had one merit. It kept a backup from before a move from serving owners that never witnessed the move ([bug 18](18-old-backups.md)). So a shard whose voters
are not those of the bulletin's map takes the roster without its newcomers. It repairs onto the owners that it knows.

`test_a_shard_hears_of_a_dead_owner_while_its_only_voter_is_cut_off_from_the_roots_leader` has both cases, and fails on the old daemons. `RelayedRosterTest` and `AnOwnerCannotFenceOthersWithARelayedRosterOfItsOwn` check
the seal. The simulator now splits two masters from the other three, restarts an owner, and requires full health. It catches `fetch-bulletins`. With bulletins it has no reason to catch `lead-in-step`, so the unit test above is held to that.

That cost two new messages, and a key in the root's state. We also weighed passing Raft's frames through a third master, which would not reach the small side of a split.

**What the bulletins broke.** They were a way round the fixes for [backups of every voter](60-every-voter-restored.md) and [false roots](61-false-root.md). A bulletin was judged once, when it came, and by its stamps alone.
One from a backup stayed in force after a witness had spoken, even against the true root, and fenced the holders in any shard that the master came to lead. It now carries the root's reigns too, which costs up to 8 KiB. It is judged
anew at each poll, and a root that is in doubt gives none out. `FalseRelayedRosterTest.ItIsDroppedOnceAWitnessHas` failed before, and `NoHistoryIsBelievedThatLacksAnEntryThoughItHasEveryChangeId` checks the reigns. This was found by reading, and not shown on real processes.
A roster that a shard took before any witness was heard stays taken, as with any [backup](18-old-backups.md).
