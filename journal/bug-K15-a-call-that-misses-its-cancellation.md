# Bug K15: a call missed the cancellation of the task that it was handed to

**Found by** a reader of the documents. A tester of the clients showed it.

**How it showed.** `create_task(helper(queue.put(key, buffer)))` was cancelled before it started. The caller saw that and reused the buffer, and another host read the later bytes.

**The cause.** A call starts when it is made, and heard of a cancellation only through its own `await`.

**The fix.** Before a new task's first step, `_unawaited.py` looks in its arguments for calls with buffers that nothing has awaited. If the task ends cancelled and that is still so, they give their buffers back before anybody hears of it.
To start calls only when awaited would break 0.2's programs that overlap or poll them. To copy at once would block the loop, and does nothing for reads. A dropped `Pending` is no sign, since the traceback keeps it.

**What stays.** A call that reaches a task through an object or a queue belongs to no task until it is awaited. Nothing can tell it from one that is meant to go on, and [to pause all such calls](bug-550-a-cancellation-is-seen-too-soon.md) would hang others. `test_a_call_is_cancelled_with_a_task_that_took_it_from_a_queue` is expected to fail.

**The cost.** A Python call for each queued call with buffers, and a pass over the loop's tasks after a step that leaves one unawaited. It was not measured.

**The tests.** `test_a_call_is_cancelled_with_a_task_that_never_awaited_it` and `test_a_call_that_another_task_awaits_outlives_a_cancelled_one`.
