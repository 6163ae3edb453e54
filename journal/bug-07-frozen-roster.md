# Bug 7: shards with a frozen roster

**How it showed.** With the link between the root's leader and one other master down, that master's shards repaired nothing, and gave
no lease to a new owner.

**Cause.** A shard takes its roster from its leader's own replica of the root. A master went on leading as long as it had such a
replica, however stale.

**Fix.** A master's reach counts half while that replica has not kept up with a working leader for a second. The rule for poor reach
then hands its groups to a voter that is in step, and keeps them from coming back. Where the root has no leader, all are halved alike, and nothing moves.
It asks for keeping up and not for hearing beats, since a link may be down one way only.

**Tests.** `test_cut_links.py`, which fails on the old daemons, and `ALeaderThatIsCutOffFromTheRootsGivesWay`. The simulator used to judge progress only
after healing. It now also cuts one link between masters, one way or both, restarts an owner, and requires full health with the link still down. It catches `lead-in-step`.

**Cost.** Such a master's shards change leader after 2.5 s, and the others carry its load.

**What is left.** A shard with no other voter that is in step keeps its leader, and so its roster, until the link is back.
`test_a_shard_hears_of_a_dead_owner_while_its_only_voter_is_cut_off_from_the_roots_leader` shows that, and is expected to fail.
