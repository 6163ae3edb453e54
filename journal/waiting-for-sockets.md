# An epoll for each thread

**The problem.** In a profile of `chat`, the transport's threads spent more time in waking and being
woken than in copying. A trace of one get showed why: its first two packets woke two threads. The
first design let a crew of threads share one epoll, for perfect balance, and the kernel wakes
another waiter for every packet that arrives before the first has collected the event. On a VM that
costs the sender 15 µs each time, and the waiters then queue for the epoll's own mutex.

**Tried**, all in `a328531` and chosen by `POOLKV_TRIAL`. A quiet 32-core VM, three runs. `chat` is at
load 20 on 4 owners; its third run was disturbed by the VM's host.

| | Get of 256 KiB, p50 µs | Owners' CPU for 32 MiB, ms | `chat` p99, ms | `chat` GB per core-second |
|---|---|---|---|---|
| One shared epoll | 546, 510, 504 | 23.4, 22.2, 22.8 | 9.7, 7.3, 8.2 | 0.75, 0.79, 0.75 |
| **An epoll each** (`pinned`) | 467, 476, 455 | 17.4, 17.3, 16.3 | 8.5, 7.4, 12.6 | 0.87, 0.98, 0.79 |
| Shared, bodies read through io_uring (`io-uring`) | 608, 534, 550 | 25.8, 22.9, 26.2 | 8.9, 9.1, 21.4 | 0.74, 0.70, 0.61 |
| Shared, woken only for 256 KiB (`low-water-256`) | 604, 542, 595 | 22.6, 22.2, 24.2 | 9.6, 7.9, 35.8 | 0.77, 0.80, 0.60 |
| Shared, a thread stays with its chunk (`park`) | | | 9.6, 11.2, 16.5 | 0.75, 0.74, 0.62 |

io_uring saves system calls, and they were never the cost: an idle one takes 1 µs of the 500. Its
`recv` still wakes the thread as packets come. Containers often forbid it, too.

**The choice** (`ab804c8`). An epoll for each thread. To win the balance back, a link that turns busy
moves to the least busy thread, for two more `epoll_ctl` calls. Threads start when first needed.

**Short time slices.** Since Linux 6.12 a thread may ask for short slices, without privilege, and then
takes a busy core when it wakes. The owners' and the masters' loops and the reading lanes do. The gain is
small: behind large restores a small get's p50 was 1,001, 968 and 1,069 µs with them and 1,232,
1,134 and 1,224 without (`no-slices`), and its p99 3.5, 3.1 and 4.3 ms against 4.1, 3.7 and 4.1.
`chat`, with cores to spare, showed no difference.

**Too few threads for saves** was a wrong guess. With two, a starved machine's saves queued for 60 to
120 ms, the workers stood still in them, and their next restores were late by seconds.
