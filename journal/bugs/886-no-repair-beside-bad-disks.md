# Bug 886: after a shutdown beside bad disks, pins were never repaired

**Found by** a check of the second fix of [703](703-a-power-cut-after-a-move.md), which caused it.

**How it showed.** The owner with the only sound disk stopped, and stayed away. The loss of another, 75 s later, took 18 to 22 of 60 pins.

**Cause.** A repair waited for a sound disk for as long as the closed one might come back, which nothing ended.

**Fix.** That part is undone. Once a holder is overdue, its repair prefers a sound disk, but does not wait for one.

**Cost.** This case of 703 is open again: a record has no place for both the closed disk's copy and the new one.

**Test.** `PinsBesideABadDisk.AreRepairedIntoMemoryIfTheClosedDiskStaysAway`, which replaces a test that demanded the wait.
