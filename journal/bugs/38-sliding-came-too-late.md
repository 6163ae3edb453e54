# Bug 38: in a large pool, sliding came too late

**Found by** the review of 3b8f549's clients and owners.

**How it showed.** In a pool of 1 GiB with scattered pins, a put of 36 KiB was refused after 3 s and 20,000 evictions.

**Cause.** Blocks slid only once an eighth of the pool was free, and each round of evictions freed only the waiter's size.

**Fix.** A slide gathers the free bytes that it passes, so its length can be told from their share of the pool. If that is at most
256 MiB, the owner slides before it evicts. If twice that has not been enough, as between many leases, each round of evictions
frees a quarter more than is free.

**Tests.** `test_in_a_large_pool_small_puts_among_pins_evict_little`, and the two `InALargePool` tests of `space_test.cc`.
In those the short slide is enough. `WhereSlidingIsInVainEachRoundEvictsMore` fails without the growing rounds.

**Cost.** Among pins an owner slides sooner and more often, 4 MiB at a time under its lock, in place of evicting.
