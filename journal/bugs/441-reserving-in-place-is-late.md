# Bug 441: reserving in place overran its timeout

**Found by** a check of the clients.

**How it showed.** 1,000 slots of 2 MiB took 156 to 241 ms, with a timeout of 10 ms.

**Cause.** Every page was mapped ahead, with no look at the deadline.

**Fix.** That goes in the deadline's steps, as copying does.

**Test.** `Slots.RoomsAreMappedAheadOnlyWhileThereIsTime`.

**Cost.** Pages for which there was no time fault at their first write.
