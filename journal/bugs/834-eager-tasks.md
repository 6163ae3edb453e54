# Bug 834: a read misses the cancellation of an eager task

**Found by** a tester of the connectors.

**How it showed.** With Python 3.12's `eager_task_factory`, a task got a read as its argument and was cancelled. A later `await` wrote over the reused buffer.

**The cause.** Such a task takes its first step without the loop's `call_soon`, by which new tasks are seen.

**The fix.** That read had finished, and since [802](802-an-interrupt-fills-reused-buffers.md) such a read writes no more. One that still runs is missed, as in 0.2. That is **open**, as part of [K15](K15-a-call-that-misses-its-cancellation.md).

**The test.** The case `in_an_eager_task` of `test_a_read_leaves_reused_buffers_alone` is expected to fail. Python 3.11 skips it, and neither it nor the tester's script has been run on a later one since the fix.
