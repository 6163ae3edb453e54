# Bug 1005: a disk whose last sync has failed is passed over for the whole drain timeout

**Found by** `test_a_failed_disk_leaves_the_whole_pool_to_puts[full]`, on an overloaded machine.

**How it shows.** The masters have stopped. An owner gets SIGTERM after a sync has failed, and before the next has succeeded. The disk then takes everything, but the owner stays until `--drain-timeout` is over. Nothing is lost.

**The cause.** An owner whose disk is not sound at the signal drains. It turned back to its disk only as a last resort, though nothing can move without masters.

**The fix.** While it lacks a lease, an owner that is not being drained turns back as soon as its disk has everything. From there it goes on as one whose disk was sound at the signal.

**A wrong guess** was an overdue write. A stalled disk still counts as sound at the signal.

**The test.** `test_a_disk_that_recovers_in_a_stop_needs_no_masters`.
