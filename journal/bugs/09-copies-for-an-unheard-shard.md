# Bug 9: an owner took copies for shards that it could not hear

**Found by** the review of 3b8f549's protocol.

**How it showed.** An owner that was cut off from one master filled up with undecided copies, and evicted good values for them in a fleet that was 80% empty.

**Cause.** It took every `Store`, but only the shard can free a copy whose put has been committed.

**Fix.** A `Store` says whether the writer has a lease on the shard. If it has and this owner has not, the store waits up to a second
for the lease, as after a change of leader, and is otherwise declined. If the writer has none either, the copy is taken as before:
puts wait out a failover as they did, and the writer discards the copies of one that it gives up.

**Tests.** `test_cut_links.py`. On the old daemons it left 25 of the pool's 32 MiB undecided. Its first version looked only for
evictions, and passed there. The simulator now overwrites values while one such link stays down, and catches `store-with-lease`.

**Cost.** Such an owner does not count as a machine for those shards' puts. It still takes copies during the last second of its lease, and keeps them until
the link is back. `Store` has a byte more.
