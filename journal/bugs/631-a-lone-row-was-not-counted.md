# Bug 631: a row whose twin in memory had gone bad did not count as alone

**Found by** the simulator, as soon as it checked the new `shared_bytes`. That figure tells what is in both tiers, so
that the fault harness can audit an owner's bytes exactly, where it took a range (K45).

**Cause.** Only an eviction from the pool marked a row as its owner's only copy. After damage in memory it stayed
unmarked. So a disk that then hung with such rows did not count as stranding them, and quotas missed them.

**Fix.** `Copies::end` marks the row, however the copy in memory has ended.

**Test.** The simulator's "misreports what is in both tiers", which 7 of the first 150 seeds with `--disks` failed.
