# Bug 701: to fit a large value, a disk evicted values within their quota

**Found by** a check of quotas, after a reading of the code had suggested it.

**How it showed.** A tenant's small values lay all over a full disk. 64 MiB of another namespace's large values ended half of them.

**The cause.** A value that finds only scattered room has a stretch cleared for it, and every unpinned row there gave way.

**The first fix.** Only rows that quotas put no later than the next victim do. If there is no such stretch, namespaces over their quota are evicted in the usual order. After that the value is not written.
If a quota protects it, it has room in memory.

**The tests.** `test_large_values_evict_nothing_within_a_quota` and `DiskTierWithAQuota.LargeValuesEvictNoneWithinItThatLieInTheirWay`.

**What that left.** Among such islands, large values stayed off the disk, and a pin still took any stretch as a last resort.

**The second fix** is [the rule for tails](../tails-and-charges.md): no stretch is cleared, so every victim goes in the order of quotas.
