# Bug 1407: the return of a disk ended the last copies on the folder that had stood in for it

**Found by** a tester of the owners' storage.

**How it showed.** An owner booted on a blank folder, which repair began to fill. The other holder died. The operator mounted the disk and restarted the owner, as the status said, and 25 of 55 new values were lost.

**Cause.** A stand-in was neither signed nor marked, so that it could not pass for the awaited disk. Nothing then told the next run that it had been used.

**Fix.** [There is no stand-in.](../lacking-drives.md) The folder is signed and marked like any drive, and its label lists an unknown drive. A run that finds only the real disk lacks the folder in its turn.

**Cost.** After such a mount the owner reads each row before it claims it, and is ready only once the folder's values have been repaired, or both are listed.

**Tests.** `LackingDrives.LastCopiesOnABlankOneOutlastTheReturnOfTheOthers`, `TwoThatWereUsedInTurnDoNotPassForAThird`, `test_last_copies_on_an_old_copy_outlast_the_return_of_the_disk`, and `drives.pml`.
