# Bug 442: a fleet whose pools held more than its disks did not shut down

**Found by** a check of large sizes, with a disk smaller than its pool, and with more empty values than the disk had rows.

**The cause.** The stop waited for writes that could never be made, and then for a drain that had no target.

**The fix.** Once no machine takes copies, an unpinned value is evicted if a whole lap of writing has changed nothing and found no room for it. In format 12
that ends only the asker's copy while another holder remains, since its disk may be larger.
The check's second case still ran for minutes, since a disk that lacked rows freed one for each commit. At a stop it now frees a 64th of them at a time.

**Tests.** `HardStops.RowsAreFreedManyAtATime`, `test_disks_that_cannot_hold_their_pools_keep_the_pins_and_what_fits` and `test_a_small_disk_evicts_nothing_that_a_large_one_has`.

**The cost.** Those values end, where an operator could have started an owner for them. A copy that is given up alone is told as a `bad_copy` event.
Pins that fit no disk still keep their last holder.

The fix had [a bug of its own](645-a-restart-passes-for-a-shutdown.md).
