# The Python client

## Arrays that outlive their view or slot

Python code keeps arrays longer than it means to. One left on a released view would show another
value's bytes, and one left on a committed slot could change a saved value under its checksum.

The usual answer is that of `mmap`: count the buffer's exports, and refuse to close while there are
any. It does not work here, because three common consumers give the buffer back at once and go on
using the memory:

| Consumer | What it keeps | What the binding does |
|---|---|---|
| `torch.frombuffer` | only the buffer's `obj` | `obj` is a new object, with its own share of the lease |
| `numpy.frombuffer` | only the object, unless its type has a release slot | has an empty release slot |
| `numpy.ndarray(buffer=)` | only the object | knows its flags, and keeps the lease while that object lives |

So nothing raises: the lease is shared, and ends with its last share. For a commit with a share
still out there were three choices. Raising would break the most natural code, which names its array
inside the `with`. Mapping each slot apart, to cut it off at the commit, would cost every put a
mapping and its page faults. The binding copies instead, to a new slot, and leaves the array on
bytes that are never published. Only that last one was built.

`tests/arrays.py` makes an array in eight ways and then recycles the whole pool. It fails when the
copy is taken out, and when the two NumPy measures are. That was not all: a released memoryview and a
forked child are in [callers-memory.md](callers-memory.md).

## Waiting

A blocking call runs on the caller's thread without the GIL, and the client asks it every 50 ms, or
after a signal, whether a handler has raised. A local hit never lets go of the GIL, which a busy
thread could keep for 5 ms. Find, lease, read a word and release take p50 1.3 µs and p99 1.9 µs
(`bench/python/local_hit.py`: 1,000 keys of 256 KiB, on a busy 32-core machine).

With nanobind's own guard for the GIL, a daemon thread that comes back from a call while Python is
exiting aborts the process: Python 3.11 ends such a thread by unwinding it through a destructor.
Ours parks it. `test_python_exits_cleanly_with_calls_under_way` gets SIGABRT with the other guard.

## Streams on a queue

**A stream stalled itself.** The generator behind `async for` kept each view in a variable while it awaited the
next. With blocks of over half the budget, the next could never come: it gave 1 block of 3, and ended at its timeout.
The view now leaves the generator as it is yielded.

**Cancelled streams held up other calls.** One thread of a queue ends all the calls that are interrupted or overdue
before they get a thread, on the assumption that a call with no time left does not wait. But a stream has one deadline
for all its blocks, and so ignored the time that the queue gave it. A cancelled one waited 50 ms, until it first asked
whether it was interrupted, and 40 of them made a `get(timeout=0.02)` take 2 s. In C++, a `next` that was submitted with
a shorter timeout than its stream's could have kept that thread for all of the stream's time.

| Option | |
|---|---|
| Ask about an interruption before each wait | On Python's main thread that takes the GIL in every remote call, and it does nothing for a call that is only overdue. |
| Give `Stream::next` a timeout | Every caller must remember to pass it, and one that forgets holds up all the others. |
| **The queue limits every wait on its thread** (`WaitLimit`) | Chosen, and the only one built. The assumption now holds for any call. |
