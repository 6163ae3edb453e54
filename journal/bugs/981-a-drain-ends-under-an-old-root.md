# Bug 981: a stuck drain ended under a root that did not guard its removal

**Found by** [a test of the rules of durability](../attacks-on-durability.md), before release 0.4.

**How it showed.** The steps of [bug 811](811-a-drain-ends-beside-another.md), with one owner upgraded and masters of 0.3. The drained owner closed its disk and went, `poolkv remove` took it, and 27 of 80 pins were lost. An owner of 0.3 stayed.

**The cause.** A drained owner may go because [the root refuses to remove last copies](../last-copies.md). Only a root of 0.4 does, and daemons are upgraded in any order.

**The fix.** Before format 13, a drained owner does not turn back to its disk. To ask for the root's release would not do, since the masters may fail over, or go back, before the removal.

**The test.** `test_a_drained_owner_keeps_last_copies_from_a_root_that_would_remove_it`.

**The cost.** Until `poolkv upgrade finish`, a fleet keeps bugs [723](723-a-stuck-drain-holds-the-host.md) and [842](842-a-shutdown-amid-a-drain.md).
