# Bug 802: `interrupt()` filled reused buffers

**Found by** a check of [the fix of 762](762-an-interrupt-drops-what-had-come.md), which caused it.

**How it showed.** A caller saw a cancellation, reused the buffer, and interrupted the read to tidy up. That delivered it.

**The first fix.** That of 762 was undone: a miss is better than wrong bytes. The same check's read in a bare `asyncio.Task`, which the fix of 711 lost sight of, is followed again.

**The fix.** A finished read in an attribute still wrote at a later `await`, `done()` or `drain()`. So the spare buffers are gone: nothing writes once a read has ended. [K15](K15-a-call-that-misses-its-cancellation.md) has the cost.

**The tests.** `test_a_finished_read_that_is_dropped_keeps_its_result_and_writes_no_more` and `test_a_finished_read_that_misses_a_cancellation_leaves_reused_buffers_alone`
