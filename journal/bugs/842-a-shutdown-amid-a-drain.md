# Bug 842: the manual's shutdown did not end amid a drain

**Found by** a check of the operator's procedures, in the first fix of [bug 811](811-a-drain-ends-beside-another.md). Nothing is lost.

**How it showed.** All owners were stopped at once. One that was being drained stayed for its last copies until the masters had gone, and the manual stops those last.

**The cause** is that of [bug 723](723-a-stuck-drain-holds-the-host.md). The tests of this bug and of bug 811 contradicted each other: they differed only in when a signal arrives.

**The fix.** [An owner with a sound disk stops without anybody's word](../stops.md), and `poolkv remove` guards its last copies.

**The test** is `test_all_owners_stop_amid_drains`.
