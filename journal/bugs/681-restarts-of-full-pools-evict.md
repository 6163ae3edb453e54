# Bug 681: a rolling restart still evicts from pools that are quite full

**Found by** a check of the fix of [bug K3](K3-drains-evict.md). One roll by SIGTERM evicted 3 to 5% of the unpinned values, and none up to 93% full.

**The cause.** Leaders took a pool with under 6% of room for full, and spread the last copies over all owners. And the headroom grew with the rate of the repairs themselves, from a 128th of the pool to a 24th.

**The fix.** An owner says exactly how many bytes it can take without ending a value. A drain goes to those that have some, with an order to decline rather than evict, since other shards use the same figure.
It evicts only when nobody in a fitting zone has any. Repairs into spare room do not grow the headroom.

**What no fix can reach.** The first stop must evict what [the others cannot hold](K3-drains-evict.md), which is more than this bug cost. The later ones evict nothing. A restart with a keeper never does.

**The tests.** `test_a_rolling_restart_evicts_only_what_cannot_fit` and `RollingRestart.OnlyTheFirstStopEvictsFromFullPools`.

**The cost.** One more hint in format 12. If only one owner has room, a drain goes at that owner's pace.
