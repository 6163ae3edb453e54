# Bug 1402: a read-back vouched for a row that nobody had read

**Found by** a tester of drives and stops.

**How it showed.** One holder had no disk, and the other's drive lost its writes, as the status said. Both were stopped, both exited, and all 40 pins were lost.

**Cause.** A value whose row had just failed its read-back was called good if it was in memory, since it would be written again. Rows that the stop itself had written were never read.

**Fix.** [One judge](../rows-that-count.md) says whether a row counts. A read-back reads every row that it is asked for, and answers for a bad one only when the new row has been read too.
An owner's own row spares the other holder that read only as long as it counts.

**Cost.** A read-back also reads what the stop has just written. An owner whose disk fails after its partner has closed now stays, until one of the two is back.

**Tests.** `BadRows.NoOtherHolderCountsOnADriveThatLosesItsWrites`, and `HardStops.AnOwnerWhoseDiskFailsLateStaysForWhatItHadSparedTheClosedOne`.
