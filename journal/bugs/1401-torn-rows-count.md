# Bug 1401: rows that a power cut had torn counted as copies

**Found by** a tester of power cuts, on a real ext4.

**How it showed.** One host lost its power amid puts, and booted. `poolkv wait` passed, and the other holder was removed without force. That lost 2 to 18 acknowledged values.

**Cause.** A row is written before its pages are synced, so it can outlast them. The heir claimed unpinned rows unread. Bug 935 had mended that for former holders alone.

**Fix.** A row's sequence now names the sync that will cover it. The opening reads the rows that the header does not cover, and clears the torn ones before the next label. [The options](../rows-that-count.md#torn-rows) have the reasons.
Torn rows no longer count as errors of the disk either.

A tester of clients' records also saw a bad row outlast an orderly stop beside a failing drive, and then stand in for a repair's write. So a repair now has an unproven row of its value read.

**Cost.** After a crash a drive opens later by the time to read its last second: [the figures](../rows-that-count.md#what-it-costs).

**Tests.** `IndexOnDisk.LeavesOutForGoodTheRowsThatAPowerCutHasTorn` and the three after it, `BadRowsAmongThree.ARepairReadsTheOldRowThatItFinds`, and `test_rows_that_a_power_cut_has_torn_are_repaired`.
