# Bug 704: a drain evicted from full disks beside an empty one

**Found by** a check of disks, which added a host and drained an old one. A tenth of the values were evicted, and the new disk stayed a third full.

**The cause.** Targets were weighed by their pools' room, and behind a disk every pool is soon full.

**The fix.** A drain [fills spare room first](681-restarts-of-full-pools-evict.md), which is the disk's if that is sound. Repairs weigh their targets by the same room.

**The test.** `test_a_host_is_replaced_without_evictions`.

**The limit.** Missing copies are urgent, so a repair still chooses among eight owners and does not wait for the only one with room. In a large fleet it may evict.
