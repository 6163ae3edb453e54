# Bug 940: an heir that has never reached the masters does not stop

**Open.** Found by reading, while [the stops](../stops.md) were rebuilt. Nothing is lost, and 0.3 does the same.

**How it shows.** An owner with a sound disk restarts with its pool while the masters are away, and is then told to stop. It stays until they are back.

**The cause.** A run takes its disk over only once it has registered, since the label names its incarnation, and only the root knows whether the disk is an old copy.
Until then it can neither write its kept pool out, nor count on the rows that it has found. Only receipts let it go, and it asks for none while its disk is sound.

**What a fix would take.** Rows that are written under no incarnation, and a rule for the heir of such a run. To count found rows alone would leave the case of a write limit.

**The test** is `test_an_heir_that_has_never_reached_the_masters_stops`.
