# Bug 762: `interrupt()` turned a finished prefetch into a miss

**Found by** a tester of [the fix of K15](bug-K15-a-call-that-misses-its-cancellation.md), which caused it.

**How it showed.** A restore that had ended unawaited gave no block after `interrupt()`.

**The cause.** That was treated as a cancellation, and dropped the spare buffers.

**The fix.** It first delivers a read that has ended, however long that copy takes.

**What stays.** An unawaited read that is still under way gives nothing, since to learn how far it has come would hold the loop up until its thread has ended.

**The test.** `test_a_read_that_is_taken_late_fills_its_buffers_then_and_only_then`
