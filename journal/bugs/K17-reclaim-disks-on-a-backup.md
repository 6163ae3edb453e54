# Bug K17: `poolkv reclaim-disks` on a backup brought deleted values back

**Found by** reading the guarantees, which assumed it away. A tester of the journal's leads then showed it.

**How it showed.** A host without copies deleted 20 values, and the power failed. The master started on a backup, that
host stayed off, and the status asked for the order. All 20 came back.

**The cause.** The roll call needs only most owners, but the deleter may be the only one that has synced the delete.

**The fix.** The root refuses the order unless every member has read its witness record and has a lease on every shard.
No owner takes one from masters that lack what it has seen.

**The cost.** While an owner stays away, the order needs `--force`, or that owner's removal. With either, the operator
vouches for the masters as before.

**The rest** is [bug 1632](1632-a-witness-that-the-backup-lacks.md).

**The tests.** `WitnessedOrders.NoDiskIsReclaimedWithoutEveryOwnerOrForce`, and
`test_no_disk_is_reclaimed_while_a_witness_is_away`.
