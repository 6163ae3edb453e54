# Bug 727: heirs with kept pools and disks in doubt did not shut down

**Found by** a check that stopped a fleet that was waiting for `poolkv reclaim-disks`.

**The cause.** No row of a disk in doubt was claimed, and no value is written beside its row. So the kept pool's copies never counted as written.

**The fix.** At a shutdown an heir claims the rows of the values that it has saved in memory, which cannot have ended. The other rows stay in doubt. It costs nothing.

**The tests.** `test_owners_with_disks_in_doubt_shut_down`; `HeirsWithDisksInDoubtShutDownAndKeepTheDoubt`, which catches `claim-twins-at-shutdown`.

If such a disk is full, and the pool has values that it lacks, the stop still waits for the order: only that can make room.
