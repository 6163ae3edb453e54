# Bug 410: a disk that was once full never shut down

**Found by** a check that filled one owner's filesystem for some seconds. It was `working` again, but its owner
outstayed the fleet's shutdown.

**Cause.** `KeptDisk` remembered a failed sync for the whole run, and showed it nowhere.

**Fix.** Syncs go through `DiskOperations`, and a failed one makes the disk `failing`. Merely to forget it would be
wrong, since the kernel reports a lost write once. So `UnsyncedWrites` has the copies since the last good sync read back
after the next good one. Bad ones are written again or repaired, as after a scrub.

**Tests.** tests/cluster/disk/test_failed_syncs.py; `DiskRestarts.WhatAFailedSyncHasLostIsWrittenAgain`. The simulator
no longer skips shutdowns after a failed sync.

**Cost.** Those reads, and a set of the rows written in the last second.
