# Bug 1621: closed drives that have missed runs can still need an order

**Found by** a tester of the disk, who attacked the fix of [bug 1241](1241-a-closed-drive-needs-an-order.md).

**How it showed.** One run had only the first drive, and the next only the second. Every stop was in order, and the masters restarted in between. With both drives back, all values gave `Retry` until `poolkv reclaim-disks`.

**The cause, by reading.** The second run is in doubt, and so labels its drive as unclosed, which erases that it had been closed. The order is also needed if a missed run left no label on a present drive, was of 0.4, or lost an epoch just after a revocation.

**No fix has been tried.** A label that keeps a doubt could also keep the closing that it found. The guarantee stays as it is, and this bug breaks it.

**The tests.** `test_nor_do_closed_drives_that_have_taken_turns`. The test of bug 1241 on real processes, in which a drive misses two runs of under a second, needed the order
in 10 of 120 runs on crowded cores. We did not trace which of those causes that is, and marked that test with this bug too. The unit tests of 1241 must still pass.
