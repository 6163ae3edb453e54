# Bugs 1241 and 1453: a closed drive needed `poolkv reclaim-disks`

**Found by** the independent check of runs (1241), and by a tester of the owners' storage (1453).

**How it showed.** A drive was closed, missed one run of its owner or opened 3 s late, and most masters had restarted. Its values gave `Retry` until the order. For 1241 the guarantee had been reworded, and is now put back.

**Cause.** Each drive had a doubt of its own, and only the very last run's closing ended it.

**Fix.** [The owner has one doubt.](../lacking-drives.md#one-doubt) While a drive is lacking, the other labels say since which run the owner has forgotten nothing.

**What remains.** Some label must say so. The order is still needed if a run in between had no drive that is there now, was of release 0.4, or lost an epoch between a revocation and the next renewal.

**Tests.** `LackingDrives.AClosedOneNeedsNoOrderHoweverManyRunsItHasMissed`, `NorDoesOneThatOpensLateWithTheLastLabel` and `test_a_closed_drive_that_has_missed_runs_needs_no_order`. `NoRunVouchesForOneBeyondAPowerCutOfAll` and `NorDoesOneThatHasHeardOfAnEndAndOfNoCommitSince` hold the limits, in place of `OneThatMissedARunWaitsForTheOrder`.
