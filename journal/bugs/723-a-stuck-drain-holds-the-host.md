# Bug 723: after a drain that cannot end, the owner does not power off

**Open.** Found by a tester of the operator's procedures. Nothing is lost. That it did not restart either was [bug 725](725-a-restart-carries-a-drain-out.md).

**The cause.** An owner with an order to drain never leaves last copies on its disk, even when the whole fleet has stopped.

**What was tried.** It gave the order up once every other owner had stopped, and then only if the masters had gone too. Both [lost pins](811-a-drain-ends-beside-another.md), and are undone.

**Why it stays.** An owner cannot tell masters that have stopped from masters that it is cut off from, and in the second case its host may be about to go for good. It would take an order that says that the fleet shuts down.

**The tests** are `test_a_host_with_a_sound_disk_powers_off_last` and `test_all_owners_stop_amid_drains`.
