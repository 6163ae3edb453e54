# Bug 411: a trickle of deletes held up a stop

**Found by** a check of clients' histories. An owner with a hung disk neither wrote nor drained, as long as one of its values ended every ten seconds.

**The cause.** Any fall in the count of unwritten values passed for the disk's progress. The moving of pins was judged in the same way.

**The fix.** Only finished writes, moves and claims are progress. The log says so if it is the disk that keeps the owner. It costs nothing.

**The test** is `HardStopsAmongThree.DeletesDoNotPassForTheProgressOfADisk`. The first fix forgot to count the writes, and so drained any disk that took
over ten seconds: `NothingIsDrainedFromADiskThatIsOnlySlow` shows that.
