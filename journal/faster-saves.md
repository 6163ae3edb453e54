# Where a save's time goes

**The problem.** A save took three to five times as long as memcached's, and the aim was to halve that with R = 2. Sealed links have since added a fifth.

All timings are from VMs with 32 AMD EPYC cores. The stopwatches, the switches and `bench/save_trials.py` are in bf4774c1, which was then reverted.

## The steps, and their roofline

In ms, with sealed links and before mirrors, from two quiet runs each. The worker's steps are means over the middle fifth of the saves, and the owner's are medians.

| | `chat`: 1.7 MiB | `conversations-fast`: 3.4 MiB | The least, for `chat` |
|---|---|---|---|
| The benchmark makes the bytes | 0.5 | 0.9 | 0.5, as for memcached |
| Credit, sifting and room | 0.4 | 1.6 | 0.2: two wake-ups |
| Filling the rooms | 0.7 | 1.5 | 0.1 at 16 GB/s. Mapping and unmapping are 60% of it. |
| From `Commit` until the holder's ask arrives | 0.5 | 1.0 | 0.1, if the bytes were pushed |
| The second copy, and `Stored` | 1.9 | 4.0 | 0.6, at [70 µs for 256 KiB at each end](sealing.md) |
| From `Put` to its answer | 1.9 | 5.3 | 1.2: some ten wake-ups, and a sync |
| The worker wakes | 0.5 | | 0.1 |
| **All** | 6.4, 6.5 | 15.8, 16.1 | 2.8 |

So **half of `chat`'s time is about its roofline**, on a machine where a wake-up takes 0.1 ms and nothing ever waits for a core. memcached makes one copy and commits nothing.
Only the conversations have a part that is waste: 3.4 ms of waiting for the masters' next round.

## What each switch gains by itself

The first series of whole runs was nearly void, since the VM's host took up to 12 cores. So each switch was then turned on or off at random every 100 ms, [as for restores](critical-path.md#many-trials-in-one-run),
and its effect fitted over five or six runs. These are changes in per cent, for `chat` and the conversations. Each is uncertain by about 3: the credit, which was tried again with mirrors, then gave −5 and −2 for a save.

| Switch | A save | A restore | Time on the cores |
|---|---|---|---|
| Commit each 2 MiB as it is filled | −2, −2 | −2, −2 | −1, +3 |
| Helpers fill the rooms | −2, −2 | −2, −2 | +1, +3 |
| A second copy takes more links | −6, −6 | 0, +4 | +4, +11 |
| Saves never yield their core | 0, +3 | +5, +7 | +1, −1 |
| Twice the credit | −2, −5 | −3, −1 | −1, −1 |
| Windows of 4 MiB | −3, −3 | −3, −1 | −1, +5 |
| A quarter of the probes | −3, +4 | −1, +4 | 0, −3 |
| Notes and asks leave before the core is polled | 0, −1 | 0, −1 | 0, −2 |
| Replies to workers do | −3, 0 | −1, 0 | −1, −1 |
| No `Hurry` until a whole headroom is asked for | +5, +2 | +4, +3 | −2, −1 |
| Rounds at most 2.5 ms apart | 0, −19 | −2, −1 | −1, +3 |
| Rounds 100 µs apart for each entry, not 500 | 0, −30 | −1, −2 | −1, +7 |

Threads for saves that preempt, or that keep to cores of their own, gained nothing in whole runs. **We had expected most from the first three.** More credit was left out since it [slows restores in a burst](runs.md#what-was-not), and a pool of 6 GiB has the most anyway.

## The choice: a second pace for rounds that a caller waits for

With no pacing at all there were four rounds for each save, though a save makes only 1.3 commits. We took the others to be for evictions: each save makes both of its holders say `Hurry`.
So those keep the old pace, and ride with the writes, whose rounds have a shorter one (`master/core/rounds`). That counts commands too, so a busy or crowded master's rounds are as far apart as ever.

| `conversations-fast`, with mirrors; two quiet runs each, of 5,000 requests | Before | After |
|---|---|---|
| A save's p50; p99, ms | 15.0, 14.6; 65, 64 | 10.6, 10.5; 57, 55 |
| From `Put` to its answer | 5.5, 5.5 | 2.6, 2.6 |
| A restore's p99 | 7.4, 7.1 | 7.6, 7.2 |
| Rounds, in thousands | 3.1, 3.0 | 6.0, 6.0 |
| The masters' cores | 2.23, 2.14 | 2.64, 2.64 |
| GB a core-second | 0.083, 0.084 | 0.078, 0.081 |

**It is a trade: 29% off a save, for 5 to 7% more time on the cores.** The shorter pace for everything had made 11,400 rounds and taken 3.1 cores, with striped copies. `chat` was never paced, and stays at 6.4 ms.
**So the aim is missed on both.** Fleets between 8 and 600 owners were not measured.

## Not built

- **Pushing the bytes with the `Store`** could win the holder's ask: half of the fourth step, or 4% of a save. But a holder would have to take bytes that it has no room for, or hold up the link's notes until it has.
- **Room that is promised ahead** could win the reserve's round trip, 6% on `chat`. A holder's own wait for room is zero at the median. Such room is lost to values, and the keys must still be sifted.
- **Committing during the copy** would win a third. But a reader could then see a value that one failure loses. To prevent that, leaders, voters and mirrors would need a state for a put that is logged and not yet decided.
- **Protection keys** could take the mappings out of filling, and 4% off all time on the cores. No machine that we had offers them.

## Our own code

A profile of the conversations in the clear, with call graphs, has no peak. In per cent of all time: the threads for saves 24, of which the core is 4; the masters 39, of which Raft is 6 and the syncs 4;
the owners' main threads 16, of which all polls are 3; the workers 15, of which mapping rooms is 4. Nothing of ours was cut. A round costs the three masters about 0.5 ms.

## Every call

`bench/python/every_call.py` times the calls on odd sizes. One quiet run, with 8 owners and plain keys, as medians of nine in µs:

| | 1 × 104 B | 700 × 104 B | 90 × 70 kB | 1 × 21 MB |
|---|---|---|---|---|
| `save` | 2,041 | 21,592 | 13,696 | 10,769 |
| `reserve_many` | 97 | 7,619 | 1,400 | 368 |
| `delete_many` | 1,747 | 9,276 | 4,884 | 1,726 |
| `restore_into` | 500 | 3,793 | 2,507 | 2,397 |
| `restore` | 547 | 9,647 | 3,744 | 2,626 |
| The same again, as local hits | 22 | 451 | 398 | 545 |
| And those awaited | 124 | 824 | 578 | 862 |
| `match` | 292 | 1,450 | 766 | 302 |

Small writes take 30 µs each, even in a batch, but their profile has no peak either. The other gap is the 100 to 150 µs that any awaited call adds. For a lone cold 256 KiB, in five runs of 200 calls in turn:

| | Over `restore_into`'s wait |
|---|---|
| As it was | 1.29 to 1.35 |
| **The task resumes before the queue's watcher is taken down** | 1.21 to 1.25 |
| And the event loop stays awake for up to 1 ms | 1.06 to 1.14 |
| And yields its core meanwhile | 0.99 to 1.08 |

**The aim of 1.2 is still just missed.** To keep the loop awake would meet it, but a server with many short calls would then spin all the time, on the thread that serves its users.
Within the tenth of a core that other polling gets, it would reach only a third of these calls.
