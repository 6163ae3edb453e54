# Bug 802: `interrupt()` filled reused buffers

**Found by** a tester of [the fix of 762](bug-762-an-interrupt-drops-what-had-come.md), which caused it.

**How it showed.** A caller saw a cancellation, reused the buffer, and interrupted the read to tidy up. That delivered it.

**The fix.** That of 762 was undone: a miss is better than wrong bytes. The same tester's read in a bare `asyncio.Task`, which the fix of 711 lost sight of, is followed again.

**The test.** `test_a_dropped_read_gives_no_size_for_bytes_that_it_never_brought`
