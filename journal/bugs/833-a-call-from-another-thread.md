# Bug 833: a put that a thread has seen cancelled saves later bytes

**Found by** a check of the connectors.

**How it showed.** A thread gave `queue.put(key, buffer)` to `run_coroutine_threadsafe`, cancelled that future, and reused the buffer. Another host read the later bytes. Release 0.2 does the same, and its manual says to make each call inside the coroutine that awaits it.

**The cause.** A write that is made outside a loop copies nothing. The future is cancelled at once, and no code of ours runs before the loop's next turn.

**In 0.3 it stayed open.** Until then this is the same as a call that will be polled. To copy every queued write would mend writes, though not reads. It was not built: it would bring [bug 763](763-queued-saves-copy-everything.md) to every program that polls, and to the engines' saves from the host's memory.

**The fix**, in 0.4. [No call that can be awaited borrows](../awaited-calls.md) its caller's memory. A queue that is to be polled says so.

**The test.** `test_a_write_that_a_thread_has_seen_cancelled_saves_no_later_bytes`.
