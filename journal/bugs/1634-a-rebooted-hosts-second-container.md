# Bug 1634: after a power cut, a host's second container waited

**Found by** a tester of the gate for last copies.

**How it showed.** Containers came back with their host names and disks, but at other addresses. Each host's second one
waited, and its log advised `remove --force`, which lost 10 pins that were on sound disks.

**The cause.** The root names a kernel's owners after the oldest. So the second container's own host name differed from
its predecessor's machine, and it took itself for [another host](1409-a-used-name.md).

**The fix.** The machine is also the same if another owner on this run's kernel goes by that name. The disk's label would
be weaker proof, since a disk can move while the old host still keeps the pool.

**The limit.** The second container waits until the first is back, or an operator says that its pool is gone.

**The test.** `test_containers_come_back_from_a_power_cut_at_other_addresses`.
