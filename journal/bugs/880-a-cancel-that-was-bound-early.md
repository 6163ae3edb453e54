# Bug 880: a read misses a `cancel` that was bound early

**Found by** a check of the fix of [802](802-an-interrupt-fills-reused-buffers.md).

**How it showed.** A task set `call_later(t, task.cancel)` or a signal's handler, made reads, caught the cancellation and reused the buffers. The unawaited reads then filled them.

**The cause.** The guess of [K15](K15-a-call-that-misses-its-cancellation.md) hears of a cancellation by replacing the task's `cancel`, which an earlier reference passes by.

**In 0.3 it stayed open.** By reading, the spare memory that 802's fix took out had hidden this, and 0.2 has it too. That memory stays out, since it broke programs that follow 0.2's manual. No other fix was tried for this case.

**The fix**, in 0.4. [No call that can be awaited borrows](../awaited-calls.md) its caller's memory.

**The test.** `test_a_read_leaves_reused_memory_alone`.
