# Bug 762: `interrupt()` turned a finished prefetch into a miss

**Found by** a check of [the fix of K15](K15-a-call-that-misses-its-cancellation.md), which caused it.

**How it showed.** A restore that had ended unawaited gave no block after `interrupt()`.

**The cause.** That was treated as a cancellation, and dropped the spare buffers.

**Tried first.** To deliver first was built, and [taken back](802-an-interrupt-fills-reused-buffers.md), since an `interrupt()` may come after the reuse. A second check found the same miss after `close()` and after a caught cancellation (801).

**The fix.** The spare buffers are gone, so a finished read has filled its caller's.

**The cost** is in K15's entry.

**The test.** `test_a_read_that_is_taken_late_has_filled_its_buffers_once`
