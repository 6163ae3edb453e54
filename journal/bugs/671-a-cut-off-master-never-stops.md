# Bug 671: a master that was cut off from both others never stopped

**Found by** a check of the fix of [bug 543](543-a-needed-master-goes-in-a-pause.md), which caused it.

**How it showed.** The fleet worked without that master, but it stayed at SIGTERM, so its pod could not be replaced.

**Cause.** It took its silent peers for paused.

**Fix.** Owners tell each master which disks they hear. A silent peer that they hear runs, and counts toward a majority without this master.

**Tests.** `test_a_cut_off_master_goes_while_the_fleet_works_without_it`, and `test_it_stays_if_it_is_cut_off_from_the_only_other_that_runs`.

**Cost.** None.

**Still open.** A master that no owner reaches either stays until it hears somebody or is killed. It hears the same if a peer is dead, and must stay then, or the fleet would stop for a roll call once the cut heals.
So no rule gets both right. `test_a_master_that_hears_nobody_goes_while_the_fleet_works` is expected to fail.
