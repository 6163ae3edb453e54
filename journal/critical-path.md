# What a restore waits behind

**The problem.** A restore's p99 was 0.69 of memcached's on the conversations, where the aim is 0.5. [We believed](waiting-for-cores.md) that it mostly waited behind saves.
Restores of views were [a fifth slower than at the baseline](baseline.md).

All timings are from VMs with 32 AMD EPYC cores, unless they say otherwise. The tools and the switches are in 95ef1a2e, which was then reverted.

## Following the wake-ups

`bench/critical_path.py` marks each stage of each restore, and walks back from its end through the scheduler's trace, from each thread to the one that woke it.
These are means in µs, from five seconds of `conversations-fast` on a quiet VM. The slow restores are those from the 97th to the 99.7th percentile.

| Until | The middle 40%: 0.4 MiB | The slow ones: 10 MiB | The largest parts of the slow ones' |
|---|---|---|---|
| The request is sent | 39 | 68 | |
| The owner takes it up | 129 | 189 | The owner runs for 89, and waits 70 for a core |
| The lookup is answered | 486 | 809 | The owner runs or polls for 384, and is off its core for 188; the master runs for 70 |
| The worker has its links | 28 | 773 | The owner runs for 335, in which it asks each holder; the caller waits 230 for a core |
| A second request, if any | | 120 | |
| The end | 264 | 2,415 | The caller and its helpers run for 860, and wait 1,085 for cores; the senders wait 192 |

**So a save's messages hold a restore up little.** A slow one's request waits 4% of its time for the owner's loop, and probably its lookup's answer as long again. Threads for saves hold the lock for about 1%.
Nearly half is waits for a core, in a dozen places. A profile of the owner's part has no peak: after the kernel's wake-ups comes `malloc`, with 5 to 10%.

## Many trials in one run

Equal runs differ by a tenth at the p99, which is more than any one change gains. So `bench/factors.py` turns each switch on or off at random every 34 ms, alike in all processes,
and fits each one's effect by least squares. These are means of five quiet runs: two each of `chat` and the conversations, and one of the agents. Each is uncertain by 1.5 to 2 points.

| Switch | | Change in the wait up to 1 MiB, % | Over 4 MiB | |
|---|---|---|---|---|
| b | A read passes the rest of the owner's round | −5 | +2 | **kept** (3e3a4a34) |
| i | It passes only the planning at the round's end | −1 | −1 | |
| a | Lookups leave before savers are woken | +1 | 0 | |
| u | A lookup has a frame to itself | −2 | 0 | |
| l | The owner's lock spins for 60 µs | +4 | 0 | |
| y | Local blocks beyond a gap are copied during the lookup | +2 | +1 | |
| d | Any thread goes on with any link that has bytes | −3 | +2 | |
| k | A holder serves any number of direct readers | 0 | +1 | kept, for three (a1660eab) |
| z | A holder may be silent for 4 ms more | −1 | +2 | |
| f | 0.6 times as many streams | +1 | +5 | |
| g | A thread's four cores are neighbours, and not every eighth | +1 | −5 | **kept** (72b4cd00) |
| c | Short slices for the caller | −1 | −1 | |
| h | And for its helpers | −2 | −2 | |
| s | Senders preempt as they wake | −3 | 0 | |

An earlier VM's host took 15 to 55 core-seconds from each run. There, large restores were 9% slower with 1.7 times as many streams, 7% if the owner did not poll for its lookup,
and 5% if the worker was woken before the holders. Polling in the caller, two cores for a thread, and waking all helpers at once gained nothing.

| A restore's p99 in whole runs, ms | As it was | a, i, k, y, z | All but f and u |
|---|---|---|---|
| `conversations-fast` | 4.8, 5.4 | 4.8, 5.3 | 4.8, 5.0 |
| `chat` | 6.1 | 5.9 | 5.9 |
| `agents-fast` | 11.3 | | 11.0 |

**All together gain about 3%.** We had expected the most of d, since a read ends with its slowest link. Probably a thread mostly loses its core while it holds a link, when no other can take that over.

**Second rounds.** A holder declined a value for as long as another host's ask was open, and a `Done` may wait 48 ms for a ride. Such a restore asked twice. That was 13 of 4,138 on the conversations, and one with k and z.
That is too few to move their p99, but on five shared cores it was 2.5% of `chat`'s. A holder now serves three hosts if they come 2 ms apart, so a stampede still forms its tree.

**Not built.** Lending for the first keys while others are looked up: a chain now asks one or two masters. A thread for the owner's reads: it could gain only those waits for the loop.

## Views

Two things had come since the baseline. A view is now verified, unless the host's memory is trusted. And an eviction waits for the masters' next round.

- **Room.** The headroom was what a host allocates in 25 ms, but a restore wants all its room at once. It now also covers the most that reads have lately fetched at once, within the same bound (07918004).
  In one pair of runs of a first version, on five shared cores, the p99 of the wait for room fell from 6.2 ms to none, and the pools held 0.9 points less.
- **Verifying.** Local blocks beyond a prefix's first gap were verified only after the last fetch. They now are meanwhile (0dbc8138). That took 11 to 13% off the wait, ±4, in one run from which the host took 14 s.

[The main job](main-job.md) has runs with both.
