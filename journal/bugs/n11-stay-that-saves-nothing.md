# N11: a stop waited for a copy that it could not save

**Found by** [the independent check of 0.4](../check-of-0.4.md).

**How it showed.** An owner's disk had failed, and the other copy of one value was damaged. The owner stayed for that value, which was only on the failed disk, and its log advised masters and room.

**Cause.** A drain waited for every saved copy alike.

**Fix.** At the last resort it waits for no copy that is only on a drive which does not read, if a sync has covered its row and the files are in their place. The heir awaits that drive, and `poolkv remove` guards it.

**Cost.** None.

**Test.** `BadRows.AStopWaitsForNoCopyThatItCannotRead`, which also reads every value once the drive is mended.
