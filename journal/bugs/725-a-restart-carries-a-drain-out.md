# Bug 725: the restart that should cancel a drain carried it out first

**Found by** a check of the operator's procedures. The owner went on draining, which evicted 21 values of 150, and gave its pool up.

**The cause.** `Restart::announce` refused any owner that was stopping, and one with an order to drain counts as that.

**The fix.** It refuses only one that has been told to stop. The masters wait for a leaving owner that announces a restart, as for any other.

**The test** is `test_a_restart_ends_a_drains_evictions`. **The cost.** To delete the pod of an owner that is still being drained now cancels that drain too.
