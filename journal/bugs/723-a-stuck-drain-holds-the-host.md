# Bug 723: after a drain that cannot end, the owner did not power off

**Found by** a check of the operator's procedures. Nothing is lost. That it did not restart either was [bug 725](725-a-restart-carries-a-drain-out.md).

**The cause.** An owner with an order to drain never left last copies on its disk, even when the whole fleet has stopped.

**What was tried.** It gave the order up once every other owner had stopped, and then only if the masters had gone too. Both [lost pins](811-a-drain-ends-beside-another.md), and are undone.

**Why it stayed open.** An owner cannot tell masters that have stopped from masters that it is cut off from, and in the second case its host may be about to go for good.

**The fix.** It [no longer tries to tell](../stops.md). It leaves its last copies on its closed disk, and the root refuses to remove it while they are the last.

**The tests** are `test_a_host_with_a_sound_disk_powers_off_last` and `test_all_owners_stop_amid_drains`.

**The cost.** A drained owner may have to be started once more, before it can be removed.
