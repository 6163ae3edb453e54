# Bug 761: a read that was done wrote to its buffers later

**Found by** a tester of [the fix of K15](bug-K15-a-call-that-misses-its-cancellation.md), which caused it.

**How it showed.** A program saw `done()` and reused the buffer. A later `result()` wrote over it, even after the queue's `close()`.

**The cause.** `done()` delivered nothing, for the sake of onlookers. But 0.2 says that the buffers are the caller's by then.

**The fix.** `done()` delivers. After `close()`, a read that nobody had asked after has found nothing.

**What stays.** An onlooker that polls a read which has missed its cancellation fills its buffers. That is part of K15.

**The test.** `test_a_read_that_is_taken_late_fills_its_buffers_then_and_only_then` and `test_a_dropped_read_gives_no_size_for_bytes_that_it_never_brought`
