# Bug 550: a caller sees a cancellation before the call gives its buffer back

**Found by** a check of the connectors.

**How it showed.** Three `create_task(helper(queue.put(key, buffer)))` were cancelled before they awaited their calls. The caller awaited each in turn and reused the buffers. Another host read the later bytes from two.

**The cause.** The fix of K15 acts in a task's done callback, which asyncio only queues. The caller wakes for the first task, and finds the others done ahead of their callbacks.

**The fix.** A task with calls that nothing has awaited gets a `cancel` of its own, which ends them there and then. A `cancel` that was bound before that is caught by the first done callback, which acts for every cancelled task.

The same mistake was in plainer use: a task made three puts under `asyncio.timeout` and awaited them in turn. The timeout ended only the first, and the others saved the reused buffers. So a call is now tied to its maker too.

**What lost.** To pause a call that nobody awaits would cover every case, but paused calls fill the queue's threads, and a later one then hangs. To have the copying thread ask whether the task is cancelled takes the GIL for each piece, and misses a cancellation that is caught.

**The cost.** A task that catches a cancellation finds that its other running calls have ended as by a timeout, unless it gave them to `shield` or `create_task`.

**The tests.** `test_the_buffers_of_tasks_that_are_awaited_in_turn_may_be_reused`, `test_a_cancellation_ends_the_calls_that_its_task_has_yet_to_await` and `test_a_shielded_call_outlives_its_makers_cancellation`.

**Since then** [a design that need not guess](K15-a-call-that-misses-its-cancellation.md) has replaced this fix for writes, and test_python_unawaited.py has these cases.
