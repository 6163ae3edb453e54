# Bug 881: a read misses the cancellation of a task that got it indirectly

**Found by** a check of the fix of [802](802-an-interrupt-fills-reused-buffers.md).

**How it showed.** A task got reads in `dict.values()`, in a generator or as another task's result, and was cancelled. They then filled the reused buffers.

**The cause.** The guess of [K15](K15-a-call-that-misses-its-cancellation.md) looks for reads only in the plain containers among a new task's arguments.

**In 0.3 it stayed open.** By reading, the spare memory that 802's fix took out had hidden this, and 0.2 has it too. That memory stays out, since it broke programs that follow 0.2's manual. No other fix was tried for this case.

**The fix**, in 0.4. [No call that can be awaited borrows](../awaited-calls.md) its caller's memory.

**The test.** `test_a_read_leaves_reused_memory_alone`.
