# Bug 1455, and the rest of 946: a new disk took copies before the root knew of it

**Found by** a tester of power cuts.

**How it showed.** After a power cut in a new owner's first second, its heir awaited a disk that had never been labelled, until `remove --force` (1455). After a crash a little later, a start without `disk` was let in, and 20 pins were lost (946).

**Cause.** The root presumed a disk for an heir's wait, and knew of one for its guard only after the first sync of a write.

**Fix.** A pool without a disk first has the root note that. Once a label is durable it reports the disk with a mark, and takes copies when it hears of that commit. No owner hears of a mark by itself, which is why it takes both steps.

**Cost.** A pool's first disk stays `opening` for half a second to a second longer. Behind a kept pool it waits for the reclaim. A stop in that time needs the masters.

**What remains.** A drive that returns with rows after a run that had no `disk` must be read before the root can be told, so it is not held back.

**Tests.** `LackingDrives.ANewDiskTakesNoCopyUntilTheRootKnowsOfIt`, which catches `mark-before-writing`, and `NoHeirAwaitsADiskThatWasNeverLabelled`.
