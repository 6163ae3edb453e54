# Restores that wait for a core while most are idle

**The problem.** A restore's p99 was 0.52 of memcached's on `chat` and 0.80 on `conversations-fast`, on a machine that was 70% idle. We had put that down to the kernel's copy.

All figures are from VMs with 32 AMD EPYC cores, with the cases of `bench/main_job.py`. The switches are those of two commits that were then reverted,
8f2de683 and e0d153de. Their `bench/trial.sh` runs them.

## What the slowest 1% do

A replay now prints this. These are means in ms, and a transfer overlaps the wait for room.

| | MiB | Late start | Queueing | Lookup | Room | Transfer | Copy |
|---|---|---|---|---|---|---|---|
| `chat` | 28 | 0.4 | 1.1 | 1.4 | 1.9 | 5.3 | 1.3 |
| `conversations-fast` | 14 | 0.2 | 1.6 | 1.4 | 0 | 3.6 | 0.1 |

Alone, a restore of 32 MiB takes 3.8 ms in all. So every step is slow, and a trace of one second of `chat` showed why (the trials' `bench/waits_for_cores.py`):

| Thread | Its waits for a core that were behind another thread | p90 / p99 of all, µs | Mostly behind |
|---|---|---|---|
| The caller | 82% | 431 / 1,256 | whoever had preempted it |
| Its helpers | 86% | 731 / 1,785 | the caller or helper that woke them |
| The holders' senders | 80% | 449 / 1,477 | each other, and callers |
| The owner's main thread | 77% | 166 / 822 | whoever had preempted it |

**When a thread was woken onto a busy core, 23 of the 32 were idle.** [We had seen this before](wake-ups.md#threads-that-pile-up-on-one-core), and believe that Linux passes over halted virtual cores.
So a restore's streams often run one after another, which is why more of them never helped. On the conversations, the threads in the way are mostly those that copy saves. Bare metal was not measured.

## First trials

One run each, in this order. The machine drifted by about 7%, and was quickest in the last.

| | Restore p99, ms: `chat` | Conversations | GB a core-second: `chat` | Conversations |
|---|---|---|---|---|
| As it was | 8.5 | 5.6 | 0.778 | 0.106 |
| Short slices for the caller and its helpers, and senders that preempt | 7.8 | 5.4 | 0.803 | 0.106 |
| **Saves yield after each block** | 8.1 | 4.9 | 0.792 | 0.106 |
| The owners' threads for saves at idle priority | 7.9 | 6.3 | 0.791 | 0.098 |
| Those threads on 8 cores, and the owners' others on 24 | 8.4 | 6.4 | 0.759 | 0.106 |
| Any number of direct readers, and 6 ms more patience | 7.9 | 5.9 | 0.785 | 0.103 |
| **A read brings one hot block into the pool, not eight** | 7.0 | 5.9 | 0.786 | 0.103 |
| 0.6 times as many streams | 8.4 | 6.3 | 0.807 | 0.104 |
| As it was, again | 8.7 | 6.2 | 0.737 | 0.100 |
| jemalloc in every process | 8.1 | 6.3 | 0.767 | 0.103 |
| Huge pages and larger caches for the owners' heap | 7.9 | 5.5 | 0.804 | 0.111 |
| A low-water mark for saves, a lock that spins, and a quarter of the probes | 7.7 | 5.9 | 0.831 | 0.108 |
| Two threads for saves, not eight | 8.2 | 5.7 | 0.782 | 0.109 |
| Twice the credit for saves, and a first log segment that is written ahead | 7.3 | 5.8 | 0.860 | 0.110 |

With one hot block, the slowest 1% of `chat` waited for no room, and copied for 0.4 ms. Local hits went from 55% of all to 53 or 54%.

## Second trials

All have the one hot block. Yields now take at most a fifth of a thread's time, so that saves cannot starve where every core is busy.

| | Restore p99, ms: `chat` | Conversations | GB a core-second: `chat` | Conversations |
|---|---|---|---|---|
| Nothing more | 8.0, 7.6 | 6.5, 6.1 | 0.762, 0.801 | 0.098, 0.101 |
| Saves give way | 6.9, 7.0 | 5.5, 5.5 | 0.792, 0.791 | 0.098, 0.108 |
| Each helper keeps to four cores, and the next to others | 7.2 | 6.3 | 0.774 | 0.101 |
| So do the senders | 7.7, 6.9 | 6.3, 6.0 | 0.751, 0.765 | 0.100, 0.099 |
| The same with two cores | 7.4 | 6.2 | 0.776 | 0.102 |
| **Four cores, and saves give way** | 6.8 | 5.6 | 0.763 | 0.100 |
| And the saves' threads keep apart too | 7.2 | 5.0 | 0.745 | 0.103 |
| memcached | 17.4 | 7.6 | 0.959 | 0.168 |

| `copies`, one run each: p50 / p99 in µs, and times bare | 8 MiB | 32 MiB | 32 MiB after a `match` |
|---|---|---|---|
| As it was | 1,937 / 2,360, 2.23 | 4,022 / 6,898, 1.70 | 3,465 / 5,092, 1.39 |
| **Helpers and senders keep apart** | 1,479 / 1,995, 1.85 | 3,252 / 4,309, 1.36 | 2,613 / 3,596, 1.03 |

`agents-fast` had one run with both, and none beside it: a restore's p99 was 13.7 ms and a save's 178, with 0.9 s stolen. Earlier VMs gave 13 to 15 and 132 to 152.

**Chosen.** Giving way takes a tenth off both tails, at no cost that shows in them. Keeping apart takes a fifth off a lone large restore, for about 3% of `chat`'s bytes for a core.
We expected it to cure the replays' tail too, and **it hardly does**. Probably a thread that may not join its waker meets another process's instead.
Four cores leave a choice beside an engine's threads that spin, and a process with fewer than eight is not divided. The caller's own thread is not ours to confine.
