# Bug 164: any exception could make a stream skip a block

**Found by** a reading of the last line of [bug 139](139-ctrl-c-skips-a-block.md) against promise C5.

**How it showed.** A watchdog's SIGALRM handler raised `TimeoutError` just as `next(stream)` returned. A caller that went on took every later block for the key before it.

**Cause.** Only a view that a `KeyboardInterrupt` dropped closed its stream.

**Every call that hands something over.**

| | If an exception drops the result | Now |
|---|---|---|
| `get`, `restore`, `reserve` and their batches | The views and slots are released, and the call can be repeated. | As it was |
| `Pending.result()` | It can be asked again. | As it was |
| `next(stream)` | The next block took its place. | Any exception that drops the last view ends the stream. |
| `await anext(stream)` | The same, even for a Ctrl-C. | The same rule |
| `anext(stream)` in a task, as `wait_for` may make one | The view stays in the task if its waiter is interrupted, and is dropped later with no exception in sight. | The stream ends if another task asks next, and the last view was dropped unused. |
| `queue.drain()` under asyncio | The tickets were gone, and their tasks waited for ever. | The tasks of all calls that are done are woken. |
| `queue.drain()` by the caller | The tickets are gone, but `Pending.done()` still tells. | As it was |

**Not chosen.**

- To give a dropped block again. A caller that had counted it would take it for the next key's.
- To end a stream at any view that is dropped unused. `next(stream)` and `islice` skip blocks on purpose.
- To give dropped tickets again. An error in the caller's loop over them drops the list too, and the first ones would come twice.

**Tests.** In `test_python_streams.py`.

**Cost.** A stream also ends if a built-in function fails on a view that has no name yet, or if a caller skips a block through a task. A short prefix is always allowed.

**What no stream can do.** It cannot know what a caller does with a block that the caller still holds, in a variable or in a task, or has read.
