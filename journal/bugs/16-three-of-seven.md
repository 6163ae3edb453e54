# Bug 16: three masters of seven took everything with them

**Found by** the review of 3b8f549's masters.

**How it showed.** Of seven masters, the first three lost their disks. The root was lost, and the only way on emptied every shard.

**The cause.** The root always had five voters, and so had shards by default. The guarantees admitted it, but the promise is *any* minority.

**The fix.** One function, `voters_of_a_shard`, gives each group enough voters for the fleet's present size, so groups grow with
`add-master` and shrink with `remove-master`. `--format` and the chart refuse a `--shard-replicas` that is too small for the founders.
`--accept-loss-by-a-minority` allows it, and keeps groups from growing. The root has as many voters as a shard, and at least five.

**The tests.** tests/cluster/masters/test_large_fleets.py loses three disks of seven, in a fleet that was founded so and in one that grew from three. All its
tests fail at 3b8f549. `EveryGroupOutlivesAnyMinorityAsAFleetGrowsAndShrinks` goes through the sizes up to twelve.

**The cost.** Up to six masters, nothing changes. Beyond that, each master keeps nearly every shard, so more masters no longer share the keys' memory or the log's writes
unless the operator accepts the risk. The settings have one more field, on disk and on the wire.

**Not chosen.** Refusing `add-master` would have left a growing fleet no way on but a new founding.
