# Bug 761: a read that was done wrote to its buffers later

**Found by** a check of [the fix of K15](K15-a-call-that-misses-its-cancellation.md), which caused it.

**How it showed.** A program saw `done()` and reused the buffer. A later `result()` wrote over it, even after the queue's `close()`.

**The cause.** `done()` delivered nothing, for the sake of onlookers. But 0.2 says that the buffers are the caller's by then.

**The fix.** At first `done()` delivered. Now reads have no spare memory, and so nothing to deliver.

**The tests.** `test_a_read_that_is_taken_late_has_filled_its_buffers_once` and `test_a_finished_read_that_is_dropped_keeps_its_result_and_writes_no_more`
