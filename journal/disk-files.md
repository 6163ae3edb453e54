# An owner's files

**The problem.** The disk tier's core asks for reads and writes of pages, and for an index that outlasts the process. A
prefix must come back at 80% of `fio`'s rate, a million copies must not delay a start, and a disk that hangs must hold up
nothing: not the core, not the pool's room, and not the process's exit.

## The choices

These were reasoned, and their alternatives were not built.

| Question | Choice | Not chosen |
|---|---|---|
| Who waits for the disk | Twenty threads in `pread` and `pwrite`, of which sixteen only read | `io_uring`, which containers' default seccomp profiles refuse |
| Where the bytes land | A thread's own buffer of 512 KiB, where the checksum is taken while it is in the core's cache | Straight in the pool. That saves a copy, but a read that hangs would own that room for ever, and a value's room is not whole pages. |
| The page cache | Bypassed for values, and used for the index | Buffered values, which would be cached a second time in the workers' memory |
| The index | Rows of 128 bytes, each overwritten in place and with its own checksum | A log, which needs compacting; or headers among the values, which a start would have to seek for |
| A filesystem without the room | Run without the disk | A `fallocate` that fails keeps what it got, and leaves the host's filesystem full. |

An operation is cut into pieces of at most 512 KiB, and queued pieces that are neighbours on disk are joined again. So one
mechanism lets many threads share a large value, and many small values share a system call.

## The figures

`make bench-disk`, three runs, on a virtual disk of a 32-core machine that other work kept at a load of 20 to 40. Each
prefix has 128 MiB, and is restored once, after a restart. `fio` reads the same file before and after, in the best of three
ways, at 2.2 to 3.2 GB/s. It submits from one thread, which is probably why it can be beaten.

| Blocks | Share of `fio`'s rate, on the disk's host | On another host, over loopback |
|---|---|---|
| 256 KiB | 0.87, 0.92, 0.99 | **0.55, 0.62, 0.65** |
| 1 MiB | 1.36, 1.25, 1.11 | 1.27, 1.20, 0.99 |
| 8 MiB | 1.03, 1.15, 1.32 | 0.89, 1.07, 1.09 |

With a million copies of 800 bytes on its disk, a killed owner served a put and a get 0.35, 0.37 and 0.40 s after its
start, and read a copy from the middle of its disk after 1.7, 2.1 and 2.0 s. It had all of them back after 143, 84 and 84 s, and every one was
right. That pace is the core's bound on reclaims under way, which spares the masters.

## Small blocks miss

Blocks of 256 KiB miss the goal from another host, and blocks of 64 KiB miss it everywhere. Two guesses were tried on the
latter, three runs each, and both were wrong:

| Design | On the disk's host | On another |
|---|---|---|
| As built: 32 loads at a time, and a thread is woken as the first is queued | 0.69, 0.68, 0.60 | 0.23, 0.27, 0.26 |
| Threads are woken only after the core's turn, so that more neighbours are joined | 0.43, 0.38, 0.52 | 0.20, 0.18, 0.22 |
| The same, with 128 loads at a time | 0.56, 0.46, 0.37 | 0.24, 0.20, 0.19 |

At 64 KiB, over 40% of the owner's profile is its readers' sleeping and waking, and under 10% is copies and checksums.
At 256 KiB no function stands out. In one run the disk alone gave 2.1 GB/s, the link alone 3.4 and both together 1.2, which is what
they would give if they took turns. Why they would is not known. The next things to try are a trace of when each pull is
asked for, loaded and sent, and one thread that reaps many completions for each hold of the core's lock.

## A faster drive

On quiet machines of 8 cores, where `fio` reads 2.9 to 6.3 GB/s, blocks of 1 MiB miss too ([the figures](../docs/disk.md#restores)). The guess was that too few reads
were under way. It was wrong, or the gain is smaller than the noise, so nothing was changed. These ran in turns on three machines, with blocks of 1 MiB on the disk's host:

| Readers, and loads at a time | Runs | Median, in GB/s | Range |
|---|---|---|---|
| 16 and 32, as built | 7 | 4.2 | 2.6 to 5.6 |
| 32 and 128 | 6 | 3.7 | 2.9 to 4.7 |
| 8 and 128 | 5 | 3.8 | 3.2 to 5.7 |

The bottleneck is not known. Unlike `fio`, a restore looks its keys up, copies and checks each byte, and starts from an empty queue every 128 MiB, which is every 30 ms.

## What the tests with real processes found

An owner that was stopped while its disk hung corrupted its heap as it exited. The operations under way held copies, and
were destroyed after the table of those copies.
