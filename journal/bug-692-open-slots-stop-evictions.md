# Bug 692: one tenant's open slots stopped the eviction of values that no quota protects

**Found by** a tester of [the fix of K31](bug-K31-a-flood-evicts-within-a-quota.md), which caused it.

**How it showed.** In a pool full of values without a quota, a tenant's `reserve_many` beyond its own was refused, and other namespaces' puts waited 2 s.

**The cause.** Every namespace in a later tier waited for the tenant's undecided puts, and not only those within a quota.

**The fix.** Only those do.

**The cost.** A flood's undecided puts evict values without a quota, as in 0.2. The unit test that asked for the stall now asks for that.

**The test.** `test_a_batch_of_slots_does_not_wait_for_its_own_commit`
