# A second reset gave out incarnations again

**Found by** the simulator.

**How it showed.** Seed 88100416 of the simulator failed with "o0 took its fleet for replaced". A reset of the root had reached only some masters, and
was given again. The new fleet was to count its owners from 65,537, while owners 65,540 to 65,544 of the lost one still ran.

**The cause.** The tool counted on from the highest incarnation among the owners that the root listed. A root that has just been reset lists none.

**The fix.** Each master's status tells the root's own counter, and the tool counts on from the highest that it hears.

**The test.** `AResetNumbersOwnersAfterAllEarlierOnesThoughTheRootListsNone` fails without the fix, as that seed did.

**The cost.** `MasterStatus` has four bytes more.
