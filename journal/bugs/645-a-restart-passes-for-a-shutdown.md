# Bug 645: owners that restarted passed for a fleet that was stopping

**Found by** a reading of the fix of [bug 442](442-pools-hold-more-than-disks.md).

**How it showed.** With R = 1, one owner was stopped while the other restarted. It at once evicted the values that its disk could not hold, though the other was back with room for them 3 s later.

**The cause.** "No machine takes copies" was taken for "no machine will".

**The fix.** While some owner is silent that was not told to stop, nothing is evicted before the `--drain-timeout`.

**The test** is `test_an_owner_that_restarts_is_not_taken_for_a_fleet_that_stops`.

**The cost.** With a dead owner, and values that fit no disk, a fleet's shutdown takes that timeout.
