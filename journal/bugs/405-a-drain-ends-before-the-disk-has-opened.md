# Bug 405: a drain ended before the disk had opened

**Found by** a check of disks and stops.

**How it showed.** `poolkv drain` said that nothing depended on an owner whose disk was still opening. Its removal then lost 200 of 200 pins.

**The cause.** The status counted only the copies whose records named the present incarnation, and the owner only the rows that it had read.

**The fix.** An owner's copies in the status include those of the predecessors that the root awaits, and it is not spent while there are any such.

**The test** is `Shutdowns.AnOrderedDrainWaitsForADiskThatIsStillOpening`.

**The cost.** A drain waits for such a disk, until it opens or all its values have been repaired from other copies.

`AnUnclosedDiskWaitsForTheOrderThroughEveryRestart` had read that count to see that an heir claims nothing. It now asks the heir, for both tiers.
