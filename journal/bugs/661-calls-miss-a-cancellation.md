# Bug 661: calls still missed their maker's cancellation

**Found by** a check of [the fix of 550](550-a-cancellation-is-seen-too-soon.md).

**How it showed.** Reused buffers were saved if a Ctrl-C came just before the calls were made, or if they went to a new task only after another `await`.

**The cause.** A call was tied to tasks once, in the step that made it, and heeded no cancellation that was already on its way.

**The fix.** A task is followed, step by step, for as long as it has calls that nothing has awaited. One whose cancellation is due ends each call that it gets.

**What stays.** `asyncio.wait` and `as_completed` make tasks, and leave them running when they are cancelled. Nothing tells those from shielded ones. That is part of K15.

**The cost.** A pass over the loop's tasks after each such step.

**The test.** `test_a_cancellation_ends_the_calls_that_its_task_has_yet_to_await`

**Since then** [a design that need not guess](K15-a-call-that-misses-its-cancellation.md) has replaced this fix for writes, and test_python_unawaited.py has these cases.
