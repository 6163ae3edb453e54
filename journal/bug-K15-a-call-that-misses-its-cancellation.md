# Bug K15: a call missed the cancellation of the task that it was handed to

**Found by** a reader of the documents. A tester of the clients showed it.

**How it showed.** `create_task(helper(queue.put(key, buffer)))` was cancelled before it started. The caller saw that and reused the buffer, and another host read the later bytes.

**The cause.** A call starts when it is made, and heard of a cancellation only through its own `await`.

**The first fixes** guessed which task owned a call. They searched new tasks' arguments, and replaced their `cancel`. Bugs [550](bug-550-a-cancellation-is-seen-too-soon.md), [661](bug-661-calls-miss-a-cancellation.md), [662](bug-662-a-shield-spares-no-call.md) and [690](bug-690-an-onlooker-takes-a-call.md) were wrong guesses, and queues and attributes stayed out of sight.

**The fix.** A call that is made in a running loop need not hear of a cancellation. A write copies its values before it returns, so no program can have later bytes saved. A read touches its buffers only once its result is asked for. Its thread waits up to 2 ms for the `await`, and otherwise reads into memory of its own. That time decides only whether there is a second copy.

For reads the guess remains as a second line. It was deleted at first, and a tester showed that a last `gather` after the reuse then filled the buffers. A wrong guess now costs a miss, or needs such an `await` to do harm.

| What lost | Why |
|---|---|
| Start or copy only when awaited | 0.2's programs overlap calls, poll them, or never await a save. |
| Copy a write at the end of its maker's step, unless it is awaited by then | Tasks that were ready run before that. And a helper under `as_completed` awaits, yet is never cancelled. |
| Make a `Pending` a future, so that `wait` and `as_completed` make no task | `ensure_future(call)` would be the call itself. In 0.2, to await that after a cancellation raises, while the call gives its outcome. |

**What stays.** `wait`, `as_completed` and `shield` leave their tasks running, and those await their reads. A program may go back to such a task and use the bytes, and `await` on a finished task runs no code of ours. So the buffers must be full when it ends. Until then that program is the same as one that has reused them. asyncio's own `sock_recv_into` does as we do. Likewise, if a read reached the cancelled task through an attribute or a queue, an `await` after the reuse looks like that of any task that gets to it late.

**The cost.** A write in a loop takes its size in memory again, and holds the loop up. In three alternating runs on a busy machine, a put of 32 MiB did so for 7 to 11 ms, against 0.1, and took 26 to 30 ms in all, against 13 to 17. One of 1 MiB took 7 to 8 ms, against 4 to 5. An awaited read of 32 MiB took 2 to 3 ms, as before.

**The tests.** test_python_unawaited.py. Four cases of `test_a_read_leaves_reused_buffers_alone` are expected to fail.
