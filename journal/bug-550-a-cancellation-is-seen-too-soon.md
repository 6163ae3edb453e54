# Bug 550: a caller sees a cancellation before the call gives its buffer back

**Found by** a tester of the connectors.

**How it showed.** Three `create_task(helper(queue.put(key, buffer)))` were cancelled before they awaited their calls. The caller awaited each in turn and reused the buffers. Another host read the later bytes from two.

**The cause.** The fix of K15 acts in a task's done callback, which asyncio only queues. The caller wakes for the first task, and finds the others done ahead of their callbacks.

**It is open.** No fix was built. To act at `cancel()` would end the call of a task that catches its cancellation, as under `asyncio.timeout`.
To have one callback act for all cancelled tasks would pass this test, but not help a caller that something else wakes.

**What to do.** Make the call inside its task, or await the tasks with `gather(*tasks, return_exceptions=True)`.

**The test.** `test_the_buffers_of_tasks_that_are_awaited_in_turn_may_be_reused` is expected to fail.
