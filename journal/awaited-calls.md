# No call that can be awaited borrows

## The problem

A queued call used its caller's buffers until it ended, and a cancellation told the caller that it had. But asyncio lets
a caller stop waiting in ways that never reach the call. Release 0.3 guessed: it searched new tasks' arguments for reads,
and replaced `Task.cancel` and `loop.call_soon`. Each review found more that it missed:
[K15](bugs/K15-a-call-that-misses-its-cancellation.md), [833](bugs/833-a-call-from-another-thread.md),
[834](bugs/834-eager-tasks.md), [880](bugs/880-a-cancel-that-was-bound-early.md) and
[881](bugs/881-reads-in-an-iterator.md). The manual's own way around it was [bug 903](bugs/903-a-save-on-a-thread.md).

## The options

| Option | What happened |
|---|---|
| Guess from tasks and frames | The bugs above, from 229 lines that patched asyncio |
| Start a read when it is awaited, as `sock_recv_into` does | To cancel, reuse, and then await to tidy up overwrote the buffers. So did `wait`, `as_completed` and `shield`. |
| Lend buffers inside a `with` | With the scope in a child task, `wait` with a timeout, a failed `gather` and a generator's `break` each saved later bytes, 10 times of 10. |
| Awaited reads give only views | Not built. Views pass through the pool and count against the budget, so a long prefix would not fit. |
| **The library owns all memory that an awaited call touches** | Chosen. No cancellation can matter, so nothing is guessed. |

The engines poll, and need their zero copies. A queue cannot tell that from its use: the engines make a call before they
ask for `fileno()`, and asyncio's watcher calls `drain()` too. So a queue is `polled` from the start, or not at all.

## Copies

A read does not know its values' sizes until they come. To ask first would cost a round trip, and a size may change
meanwhile. To reserve the largest value's addresses for each key would take 1 TB for 16,000 keys. So the C++ client takes
a function that gives buffers once a size is known, and the rest is the path of `restore_into`.

`PYTHONPATH=tests .venv/bin/python bench/python/awaited_restore.py` has the two take turns on cold blocks. These are the
awaited call's median waits over `restore_into`'s. The whole cluster ran on three cores of a machine that was busy with
builds, and its daemons were built with `-O1`.

| Blocks | `restore_into`, µs | Three runs | `--encrypt-data` | Without recycling |
|---|---|---|---|---|
| 256 of 64 KiB | 8,300 to 9,100 | 1.00, 1.02, 1.04 | 0.96 | 2.08 |
| 64 of 256 KiB | 5,800 to 6,600 | 1.03, 1.08, 1.09 | 1.07 | 2.25 |
| 32 of 1 MiB | 8,800 to 9,800 | 0.97, 0.96, 0.99 | 0.95 | 2.24 |
| 8 of 8 MiB | 12,300 to 15,400 | 0.83, 1.08, 0.94 | 0.98 | 5.25 |
| 1 of 256 KiB | 410 to 720 | **1.48, 1.46, 1.26** | **1.30** | 2.18 |
| 1 of 8 MiB | 3,300 to 4,300 | 1.06, 0.90, **1.22** | 1.03 | 1.20 |

Four runs of a05d4fa6 on a VM with 32 cores of its own gave 0.90 to 0.95 for the first row, **1.19, 1.26, 1.20 and 1.10** for the
second, 0.62 to 0.78 for the next two, **1.24 to 1.50** for a lone 256 KiB, and 1.10 to 1.18 for a lone 8 MiB.

The aim was 1.2, and every prefix met it in all runs but one. A lone small block does not: it waited 100 to 250 µs longer. That
looks like the way to the queue's thread and back through the loop, which any awaited call takes, but it was not profiled. [It has since been shortened](faster-saves.md#every-call).

For the last column the benchmark kept every copy, so that each read faulted fresh pages in. So memory is recycled, in
eight sizes to each power of two, and the oldest is freed beyond 1 GiB. A restore that is larger pays for the faults of
the rest. Writes take their copies from the same memory.

## Slots

We first took slots for the library's own memory, and so for safe. But an array may outlive its slot, and an awaited
commit read the buffer later ([961](bugs/961-an-array-outlives-an-awaited-commit.md)). To copy such a slot at the call
would silently hold up the loop, which slots are there to avoid. So that commit raises, before it takes any slot.

## The cost

A program that awaits reads into its buffers breaks, loudly. One that polls gets an error from those reads, and its
writes copy, until it says `polled`. [A save's copy](bugs/763-queued-saves-copy-everything.md) stays, as a stated limit.
