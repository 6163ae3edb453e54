# One credit for saves

**The problem.** [The write window](overload.md) did not survive two kinds of burst. Both were shown by an open-loop chat on 4 owners and four cores, with every byte verified:

| | Pools | Workers | Load | Burst of 5 s | Saves |
|---|---|---|---|---|---|
| **Cores** are the limit | 1 GiB | 24 of 4 threads | 200 requests a second | three times that | on the request's thread, within 5 s |
| **Links** of 250 Mbit/s are | 256 MiB | 12 | 42, of blocks a quarter as large | four times | on threads of their own, within 2 s |

At 58c6b336, with cores as the limit, saved values fell to 68% of the pools, and hits stayed at 35 to 44% for five seconds after the burst. With links, the fleet never
came back: saved values fell to 0.1% and hits to 10%. Puts that had timed out kept their pulls and their room, and each slow target got a rival on the same link.

Figures here are from four cores of a **busy** machine, unless they say otherwise. Single runs differ enough to swap neighbouring rows.

## What was built

- **The credit** (`save_credit.h`) takes the window's place. It is what the host delivers in 100 ms. The rate is measured only while there is a line, since otherwise it shows the demand.
- **Shedding.** A `save` is refused at once if the line would take more than a sixteenth of its timeout, and has stood for as long. [That was later narrowed](bugs/261-263-saves-shed-without-need.md).
- **Twins** (`twins.h`). A save waits for another of the same key on its host, and then looks and verifies as ever. So it needs no rule of its own for a twin that aborts.
- **A `Discard` ends its pull,** and a reminder asks for a sign of life before a target gets a rival.

Those last two were not timed by themselves. The window's rules for [blocks that wait for room](bugs/37-waiting-put-blocks-its-host.md) and for failovers were kept, and so was the look before a slot's commit, since slots are never shed.

## What it took, with cores as the limit

One run each, by the switches of c13669fd and its drafts. Hits are those of the two seconds that begin one second after the burst, where a run with no burst has 81%.

| Draft | Most credit | It lasts, ms | Patience, ms | Least saved | Hits |
|---|---|---|---|---|---|
| Slots count for 0.1 s, and puts until they have their copies | pool / 32 | 200 | 50 | 76% | 44% |
| | | 50 | 312 | 77% | 38% |
| | | 20 | 1 | 90% | 78% |
| And puts count until they are decided | | 50 | 312 | 86% | 73% |
| | | 100 | 100 | 78% | 43% |
| | | 100 | 312 | 77% | 40% |
| **And a save's slots count for 0.5 s** | | 100 | 312 | 89% | 66% |
| | | 50 | 312 | 90% | 75% |
| | | 100 | 125 | 88% | 67% |
| | pool / 16 | 100 | 312 | 85% | 74% |

**Wrong guesses.** We first blamed the patience, and then the puts that wait for their masters. A census of the pool showed that the leak was open slots: up to 119 MiB on a credit of 32.
A worker that is short of cores takes longer than 0.1 s to fill a window, and its slots had then stopped counting, just as they had after 20 ms before.
We also took hits of 76% after a burst, against 83% before it, for damage. The pools had only just filled. So "calm" below is the same trace at the same time, with no burst.

**Holding the credit until the decision costs a calm save's p99.** On 32 quiet cores, one run each, with no save refused in any:

| Save, p50 / p99 in ms | `chat` | `agents-fast` | `conversations-fast` |
|---|---|---|---|
| As the window did: a 32nd of the pool, until the copies are made | 4.8 / 17.0 | 16.3 / 107 | 15.2 / 55 |
| A 32nd, until the decision | 5.0 / 16.2 | 18.2 / 139 | 16.0 / 72 |
| A 12th, until the decision | 5.4 / 19.1 | 15.8 / 95 | 15.4 / 52 |

A 16th let saved values fall to 84.9% in a burst, so it is **a 24th**.

**Not built.**

- *Shed whenever a line has stood for long.* One long prompt, saved by eight threads, keeps a line for seconds. For the same reason an engine asks only before a save begins, and then waits.
- *Shed plain puts.* Their callers may have no other copy, and have their timeouts.
- *Hold the credit for as long as a put is undecided.* One hung master, or one overwrite that waits for a lease, would stop a host's writes to every shard.

**A mistake.** At first a cancelled save went back to waiting for its twin, whose deadline the cancellation rang again, without end. It was found by reading. `EqualKeys.ASaveThatIsCancelledWaitsNoMore` holds it.

## Where it stands

Three runs each, with default settings. "After" begins three seconds after the burst.

**With cores as the limit, the aims are met** at 23a02b13, after [shedding was narrowed](bugs/261-263-saves-shed-without-need.md). One fleet at a time ran on four cores of a quiet VM, and "after" lasts 6 s.

| | Measured | Calm (one run), or the knee's | Aim |
|---|---|---|---|
| Hits after | 77.0, 77.4, 77.1% | 77.0% | 95% of calm's |
| p99 after, ms | 21, 19, 23 | 19 | 1.5 times |
| Least saved | 86.0, 85.1, 85.9% | 92.3% | 85% |
| Restored at 1.5 times the knee, MB/s | 2,825, 2,627, 2,679 | 2,897, 2,883, 2,878 | 90% |
| Least saved there | 85.4, 85.4, 85.3% | 91.2, 89.4, 91.0% | 85% |
| Blocks not saved there | 43, 49, 51% | none | |

The saved values have almost no margin. Links, and 70% of the knee, were not run again.

**Before that change they were missed on a VM that ran five such fleets at once**, each on four of its 32 cores. Its cores waited 148, 71 and 13 s for their host in the three rounds.

| | Measured | Calm, or the knee's | Aim | |
|---|---|---|---|---|
| Cores: hits after | 46.8, 68.8, 69.3% | 75.8, 75.5, 75.6% | 95% of calm's | **missed** |
| Cores: p99 after, ms | 3,074, 231, 202 | 45, 30, 42 | 1.5 times | **missed** |
| Cores: least saved | 84.3, 85.5, 84.0% | | 85% | **missed** twice |
| Links: hits after | 78.6, 78.6, 78.1% | 81.3, 81.1, 81.2% | 95% | met |
| Links: p99 after, ms | 378, 429, 461 | 495, 449, 441 | 1.5 times | met |
| Links: least saved | 87.0, 87.7, 85.9% | | 85% | met |
| Refused at 70% of the knee of 300 requests a second | none | | 0.1% | met |
| Restored at 1.5 times the knee, MB/s | 2,309, 2,362, 2,384 | 2,788, 2,815, 2,952 | 90% | **missed** |

There the restores themselves fell behind in the burst, by 0.4 to 2 s at the median, though two thirds of the saves were shed. The likely cause of the rest, not tested, is that
this load fills up to 16 MiB before each save without asking `save_wait`, and a conversation whose save was shed comes back with a longer one.

On the busy machine, with one fleet at a time, every aim was met:

| | Hits after | Calm | p99 after, ms | Calm | Least saved |
|---|---|---|---|---|---|
| Cores | 76.0, 76.0, 76.3% | 75.8 to 75.9% | 15, 24, 18 | 15, 22, 19 | 87.9, 86.2, 85.2% |
| Links | 78.4, 77.8, 78.8% | 81.3% (one run) | 505, 456, 459 | 433 | 87.9, 88.3, 88.5% |

| Steady requests a second | Restored, MB/s | p99, ms | Saves refused | Least saved |
|---|---|---|---|---|
| 210, 70% of the knee | 2,417, 2,423, 2,407 | 16, 16, 17 | none | 92% |
| 300, the knee | 2,960, 2,964, 2,996 | 62, 54, 40 | none | 88 to 90% |
| 450 | 2,821, 2,763, 2,830 | 246, 268, 208 | 24, 32, 18% | 83.9, 85.7, 84.6% |
| 450 at 58c6b336, one run | 2,626 | 4,099 | 3% | 63% |

Behind full links, 2 to 4% of saves are still shed in the 22 s after a burst, while conversations save what they lost.

A host that has just restarted can stall for long enough to shed saves, it seems: a rolling restart had puts refused once while the benchmark's slots asked `save_wait` (02b7b7af). They no longer ask.

## A run as one thing

It was not built then, since a profile left it little to gain. [Later trials](runs.md) bore that out. This is `conversations-fast` at a seventh to a quarter of its rate on 4 owners, where a save has 24 blocks.
Masters took 45% of the time there, owners 35% and workers 14%.

| Of the owners' threads for saves | |
|---|---|
| `sendfile`, with the receiver's TCP | 33% |
| `recvmsg`, half of it the copy | 30% |
| The checksum | 9% |
| Reading and handling all notes and asks, with the finding of room | 12% |

- **One `Store`, `Ask` and `Stored` for a run** could win only a part of the last row, which is under 3% of all the time. They share a send already.
- **One `sendfile`** needs blocks that lie together. In a full pool they do not: workers made 3,700 mappings for 4,300 blocks.
- **Pushing into promised room** would spare two of a save's 14 switches in those threads, and one round trip of its 16 ms.
- **A quarter as many probes** (34883141) costs no hits in the model, over five seeds, once that counts the room which holders tell with a run: 0.942 against 0.944. But a long save then misses who has room just now, and three of the placer's tests fail.
  Telling the writer's room with each run lost a point or two. Longer turns for the saves' links showed nothing above this machine's noise.

So a save's time and the bytes for a core stay short of their aims. Its p50 is [the wait for three masters' rounds](saves.md), which are 8 ms apart because a chain has a block in most of the 48 shards.
Fewer entries for a round is what would lower both.
