# Bug 681: a rolling restart still evicts from pools that are quite full

**Found by** a tester of the fix of [bug K3](bug-K3-drains-evict.md). One roll by SIGTERM evicted 3 to 5% of the unpinned values, and none up to 93% full.

**The cause, by reading.** Soon after the fence, repairs may evict again. Once the successor is nearly full too, they go to any owner.

**It is open**, and no fix has been tried. The rest should go to the successor, whose headroom must not grow meanwhile.

**The test.** `test_a_rolling_restart_evicts_nothing`.
