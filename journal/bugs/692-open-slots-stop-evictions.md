# Bug 692: one tenant's open slots stopped the eviction of values that no quota protects

**Found by** a check of [the fix of K31](K31-a-flood-evicts-within-a-quota.md), which caused it.

**How it showed.** In a pool full of values without a quota, a tenant's `reserve_many` beyond its own was refused, and other namespaces' puts waited 2 s.

**The cause.** Every namespace in a later tier waited for the tenant's undecided puts, and not only those within a quota.

**The fix.** Only those do.

**The cost.** A flood's undecided puts evicted values without a quota, as in 0.2. [K31's second fix](K31-a-flood-evicts-within-a-quota.md) bounds that, and puts back the unit test that this fix had inverted.

**The test.** `test_a_client_gets_its_third_of_the_pool_in_slots`
