# Bug 811: a drained owner left with last copies though the fleet ran on

**Found by** a tester of the disk, in the fix of [bug 723](bug-723-a-stuck-drain-holds-the-host.md).

**How it showed.** Both owners had an order to drain, and one was stopped. It left once its time was over, and `poolkv remove` lost 27 of 80 pins. It also left if the other was only rebooting.

**The cause.** It took the fleet for stopping once every other owner that takes copies had said so. That is also true if there is none.

**The fix.** It asks that of every present owner that may hold copies. The masters must have gone too, since nothing else tells the other's reboot from the fleet's shutdown.

**The test.** `test_a_retired_owner_takes_no_last_copy_along`.

**The cost.** In a fleet's shutdown, an owner whose drain is stuck stays until the masters stop, or until a restart cancels its drain. The fix of bug 723 now begins at `poolkv upgrade finish`.
