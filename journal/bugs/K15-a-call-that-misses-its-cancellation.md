# Bug K15: a call missed the cancellation of the task that it was handed to

**Found by** a reading of the documents. A check of the clients showed it.

**How it showed.** `create_task(helper(queue.put(key, buffer)))` was cancelled before it started. The caller saw that and reused the buffer, and another host read the later bytes.

**The cause.** A call starts when it is made, and heard of a cancellation only through its own `await`.

**The first fixes** guessed which task owned a call. They searched new tasks' arguments, and replaced their `cancel`. Bugs [550](550-a-cancellation-is-seen-too-soon.md), [661](661-calls-miss-a-cancellation.md), [662](662-a-shield-spares-no-call.md) and [690](690-an-onlooker-takes-a-call.md) were wrong guesses, and queues and attributes stayed out of sight.

**The fix in 0.3.** A write that is made in a running loop copies its values before it returns, so it need not hear of a cancellation.

A read fills its buffers while it runs, and never afterwards, as in 0.2. The guess remains, to end it with its tasks. A wrong one can shorten a running read, but cannot change a finished one.

| What lost | Why |
|---|---|
| Read into spare memory while nothing awaits, and deliver when asked | It was built, and undone. It spared a running read that missed its cancellation and was never looked at again. But a *finished* read then wrote late ([761](761-a-done-read-writes-later.md), [802](802-an-interrupt-fills-reused-buffers.md)) or became a miss ([762](762-an-interrupt-drops-what-had-come.md)), also in programs that follow 0.2's manual. What it spared, that manual warns against. |
| Deliver only if the buffers are unchanged | Each read would hash them on the loop, and a reuse may write the same bytes. |
| End all unawaited reads at any cancellation, or search attributes too | One request's timeout would end the others' prefetches. |
| Start or copy only when awaited | 0.2's programs overlap calls, poll them, or never await a save. |
| Copy a write at the end of its maker's step, unless it is awaited by then | Tasks that were ready run before that. And a helper under `as_completed` awaits, yet is never cancelled. |
| Make a `Pending` a future, so that `wait` and `as_completed` make no task | `ensure_future(call)` would be the call itself. In 0.2, to await that after a cancellation raises, while the call gives its outcome. |

**What stayed.** `wait`, `as_completed` and `shield` leave their tasks running, and those await their reads. A program may go back to such a task and use the bytes, and `await` on a finished task runs no code of ours. So the buffers must be full when it ends. Until then that program is the same as one that has reused them. asyncio's own `sock_recv_into` does as we do. Likewise, if a read reached the cancelled task through an attribute or a queue, its maker may either reuse the buffers or await the bytes, and tells us neither. So no rule serves both.

**The cost.** A write in a loop takes its size in memory again, and holds the loop up. In three alternating runs on a busy machine, a put of 32 MiB did so for 7 to 11 ms, against 0.1, and took 26 to 30 ms in all, against 13 to 17. One of 1 MiB took 7 to 8 ms, against 4 to 5.

**The fix**, in 0.4. [No call that can be awaited borrows](../awaited-calls.md) its caller's memory. The guess is gone.

**The tests.** test_python_unseen_cancelling.py tries 24 ways to cancel on reads and writes.

**The client of 0.3** still had this bug, and 0.4 admitted it. [Release 0.5 refuses it](../only-format-13.md): `test_an_earlier_client_gets_no_hit_and_is_told_to_upgrade`.
