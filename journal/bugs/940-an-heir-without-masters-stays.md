# Bug 940: an heir that has never reached the masters does not stop

**Fixed after an orderly restart, and open after a crash.** Found by reading, while [the stops](../stops.md) were rebuilt. Nothing is lost.

**How it shows.** An owner with a sound disk restarts with its pool while the masters are away, and is then told to stop. It stays until they are back.

**The cause.** A run takes its disk over only once it has registered, since the label names its incarnation, and only the root knows whether the disk is an old copy.
Until then it can write nothing, and it did not look at the rows that it had found.

**The fix.** `UnjoinedStop` lets it go if a closed drive of its pool has a row for each kept copy, and each of those reads well. It changes nothing on the disk.

**What is left.** It stays if some copy has no row, as under a write limit, or if the disk was not closed. The last rows may then be unsynced, and it cannot sync without a label.
To go would take rows and labels that are written under no incarnation, and a rule for the heir of such a run.

**Cost.** Such a stop reads a pool's worth.

**Tests.** `UnjoinedHeirs.*`, and `test_an_heir_that_has_never_reached_the_masters_stops`, whose case with a crash still fails.
