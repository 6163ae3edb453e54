# Bug 122: the simulator spoiled two disks of a shard's three

**Found by** the simulator, in one of about 50,000 fresh seeds. The mistake was its own.

**How it showed.** In seed 400120646 a shard was lost, in a run that should never have had more than a minority of bad disks.

**The cause.** The simulator counts a master as bad until it has caught up. One had lost its disk, and a new shard map then left it out of a shard which could not move, since a second voter was cut off.
So it had nothing to catch up there, and the shard still counted on its lost disk when the simulator emptied another. `poolkv wait` would not have passed, since it asks each group for its spare.

**The fix.** A master also counts as bad while such a group gives its predecessor a vote.

**The test.** That seed, in test_simulated_seeds.py. The system did not change.
