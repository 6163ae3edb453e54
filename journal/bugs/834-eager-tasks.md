# Bug 834: a read misses the cancellation of an eager task

**Found by** a check of the connectors.

**How it showed.** With Python 3.12's `eager_task_factory`, a task got a read as its argument and was cancelled. A later `await` wrote over the reused buffer.

**The cause.** Such a task takes its first step without the loop's `call_soon`, by which new tasks are seen.

**The first fix.** That read had finished, and since [802](802-an-interrupt-fills-reused-buffers.md) such a read writes no more. One that still runs is missed, as in 0.2. That stayed open in 0.3, as part of [K15](K15-a-call-that-misses-its-cancellation.md).

**The fix**, in 0.4. [No call that can be awaited borrows](../awaited-calls.md) its caller's memory.

**The test.** The case `in_an_eager_task` of `test_a_read_leaves_reused_memory_alone`, which `make test-newer-python` runs.
