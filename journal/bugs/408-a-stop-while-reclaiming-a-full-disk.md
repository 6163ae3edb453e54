# Bug 408: a stop while a full disk was being reclaimed never ended

**Found by** a check of disks and stops, which stopped a fleet soon after its restart. A second signal then lost 134 to 200 of 300 values.

**The cause.** Rows that are not yet claimed cannot be evicted. A value that found no room was dropped from the line for good, though the stop waited for it.

**The fix.** A stopping owner writes in laps over all that is only in memory, until nothing is.

**Tests.** `HeirsThatAreStoppedWhileTheyReclaimFullDisksMakeRoom` stops them at four moments of their claims, and fails without `write-in-laps`. `HeirsThatAreStoppedWhileTheirFullDisksAreInDoubtHaveRoom` does so while no row may be claimed.

**The cost.** A scan of the slots for each lap, at most ten times a second, and only in a stop.
