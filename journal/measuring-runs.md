# Measuring runs at 600 hosts

**The problem.** [Runs](committing-runs.md) were to bring the masters to 8 cores at 600 hosts, and to a million puts a second at 2,000. Before that could be measured, the benchmark refused half of its saves for a reason that nobody had traced.

Every figure is from `poolkv-bench control` with five masters. Unless it says otherwise, that ran on 32 virtual cores. Waits are p50/p99 in ms. "Stolen" counts the cores that the machine's host took away. No run had a wrong answer or a leaked key.

## Why saves were refused

We had guessed that puts were waiting for overloaded mirrors. **That was wrong.** A put awaits a mirror, but only its owner's window could turn that into a refusal, after a whole second.

| 60 hosts at the full rate, on 7 cores | Commit | Refused |
|---|---|---|
| Six mirrors on one full core | 27/74 | 0 |
| All of them stopped for 150 ms in every 250 | 90/230 | 0 |
| For 600 ms in every 700 | 452/875 | 0 |

We then logged the reason for refusals. In two runs with all lookups, at 130 and 600 hosts, every sampled one was a leader's shedding. Its writer was 240 ms behind at the median, and the mirrors 50. The writers ran for 4.9 cores and waited for 12. Four things took their time:

| Cause | Whose | Now |
|---|---|---|
| Two dozen real owners, which need 6 cores, ran on the masters' cores. So did the load's own threads for the mirrors' answers, with 1.5. | The benchmark's | Both are kept off them. |
| A leader that was behind [dismissed healthy mirrors](bugs/1180-busy-leader-dismisses-mirrors.md). | The product's | Fixed |
| An owner with one table too many [gave up all](bugs/1181-one-table-too-many.md). In the end every lookup went to the masters, beside the loads. | The product's | Fixed |
| A master had a writer for every three cores. On separate machines with 8, saves were shed while 5 were idle. | The product's | One for every two. The gain was not measured here. |

With all lookups, the load and the mirrors take 18 of the 32 cores, and the masters want all of the rest. So that case refused 5 to 31% of its saves on one machine. 0.3 refused none, but [it had five cores more](#beside-03-on-equal-cores). The main case below has 3% of the lookups, which leaves the masters 19 cores.

## What the synthetic owners do

They send runs through a real owner's `ShardWrites` and `EvictionBatch`. Puts come to 5.5 blocks a message, and evictions to 2.5. Real owners have 11.6 and 2.7 on the trace of conversations. The design's trial evicted only whole runs.

**The burst** used to be made about as fast as it was decided, and a refusal counted as a decision. Now its keys are drawn and its room is made beforehand, all of it is handed to its writers before anything is sent, and none can be refused.
A first version made the room afterwards, which doubled the masters' work, and followed an overload. It took 6.7 s. Synthetic owners have no pools, so their restarts reuse names and not offsets.

## The targets

**Only "no lease lost" and "no leader changes" are met.** These are three runs with the default 48 shards, in turn with 0.3's daemons under the same load. Each load was measured for 4 or 5 seconds. The five minutes were not run.

```sh
poolkv-bench control --masters 5 --owners 600 --threads 10 --real-cores 3 --lookups 0.03 --through-pool 0.01 --keys 17000000 \
  --duration 5 --load 0.001 2 1 --fault kill --burst 2000000 --restart-owners 60 --fault-duration 5
```

| 600 hosts, 17 million keys | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Stolen, under load | | 0 | 5 | 0 |
| Puts a second, from 2 s after the overload | 300,000 | 303,000 | 183,000 | 300,000 |
| Refused a second | 0 | **1,471** | **122,273** | **3,039** |
| Leases lost, leaders changed, at any load | 0 | 0 | 0 | 0 |
| Cores | 8 | **16.0** | **13.8** | **16.2** |
| Commit | p99 25 | **24/225** | **162/552** | **28/253** |
| Idle commit | 2 | **2.5/5.7** | **2.9/6.0** | **2.4/5.7** |
| Idle cores | | 2.2 | 2.6 | 2.2 |
| Puts a second when 600,000 are offered | 90% of the peak | 347,000 | 278,000 | 344,000 |
| Two million undecided, until the last decision | 2 s | **4.2** | **5.3** | **4.7** |
| Of those, aborted | | 1,127 | 0 | 11,513 |
| Other saves refused in those 5 s | | 1,035,000 | 1,201,000 | 962,000 |
| Leases lost then | | 15,391 | 24,060 | 5,400 |

The peak itself was not searched for. No run served less at 600,000 than at 300,000. The dead master's shards account for 5,400 lost leases. We put the rest down to the load itself, which stood still for 0.7 s to place the burst, and for 0.5 in run 3.

0.3's three runs of this case were killed, we believe for memory: we had given them two real owners, whose pools are sized for all tables. So it has no figures here. The design's trial had it at 12.8 cores and 62/108 without lookups, and 5.1 s for the burst.

| With 2 million keys | Stolen | Puts a second | Refused | Commit | Cores |
|---|---|---|---|---|---|
| 10 shards | 0 | 299,000 | 0 | 13/29 | 12.6 |
| | 5.3 | 306,000 | 1,207 | 38/207 | 12.5 |
| | 6.5 | 303,000 | 370 | 43/198 | 12.2 |
| The same, with [each thread kept to four cores](waiting-for-cores.md) | 6.6 | 300,000 | 0 | 38/113 | 12.4 |
| Plain keys | 0 | 300,000 | 130 | 61/190 | 15.1 |
| | 1.3 | 293,000 | 883 | 75/262 | 15.7 |
| | 6.9 | 251,000 | 43,746 | 234/602 | 13.3 |
| Plain keys, 0.3 | 0 | 302,000 | 0 | 44/82 | 13.5 |
| | 0.1 | 295,000 | 0 | 44/81 | 14.1 |
| | 1.9 | 301,000 | 0 | 63/149 | 14.2 |
| All lookups, the masters on 14 cores | 0 | 286,000 | 15,982 | 95/393 | 12.2 |
| | 5.0 | 225,000 | 85,868 | 204/640 | 10.3 |
| | 5.6 | 212,000 | 95,499 | 223/942 | 10.1 |
| All lookups, 0.3, the masters on 19 cores | 0 | 300,000 | 6 | 43/94 | 15.8 |
| 2,000 hosts, a million offered, no lookups, 18 cores | 0 | 273,000 | 910,000 | 1,699/3,465 | 16.3 |
| The same, 0.3 | 1.4 | 268,000 | 878,000 | 2,059/4,345 | 16.0 |

**Plain keys are slower than in 0.3**, by a tenth more cores and twice the p99. [The last section](#beside-03-on-equal-cores) looks for the cause.
Ten shards with a small table come nearest to the targets. We did not measure how much of that is the shards, and how much the table's size.

## Single runs of other cases

These have 3 million keys, 10 shards and 3% of the lookups, with the packed table and the pacing of frames.

| | Stolen | Puts a second | Refused | Commit | Cores |
|---|---|---|---|---|---|
| As it is, with 6 million keys | 0.1 | 299,000 | 0 | 14/36 | 12.7 |
| The same on a busy host | 3.9 | 296,000 | 2,200 | 37/227 | 13.5 |
| | 5.9 | 278,000 | 16,000 | 59/471 | 12.8 |
| 48 shards | 4.9 | 269,000 | 27,000 | 114/496 | 14.0 |
| Half of the keys have one tag | 2.3 | 214,000 | 83,000 | 33/698 | 11.9 |
| All lookups and no mirrors, 7 million keys | 4.4 | 241,000 | 63,000 | 134/719 | 15.1 |
| The same, and only writers answer. Lookups take 123/677, and not 19/136. | 4.7 | 206,000 | 88,000 | 217/694 | 14.3 |

## Why the trial's 7.5 cores did not come true

The 12.7 cores are 5.9 of writers, 4.8 of link threads, 1.3 of Raft, and 0.7 of log and snapshots.

- **The writers take 19 µs for a put and its eviction on five replicas, as in 0.3.** A run shares its message, but each block is still found, counted, buried and fed to the mirrors by itself. The trial did those once for a run, and had no mirrors.
  Cache misses lead: `RecordPage::find_tag` has 14% of the writers' time, and nothing else over 6%.
- **Frames are [as dear as before](cheaper-frames.md),** and there are as many.
- The masters' threads wait for a core about as long as they run, while a fifth of their cores is idle. [Restores do too](waiting-for-cores.md).

## Beside 0.3, on equal cores

The figures above seemed to make today's masters worse than 0.3's in two ways. **With all lookups they are not. With plain keys they are, and that stays open.**

```sh
fleet="poolkv-bench control --masters 5 --owners 600 --duration 2 --load 1 1"   # and --programs, for 0.3
$fleet --threads 12 --real-cores 6                                              # the masters on 14 cores
$fleet --threads 10 --real-cores 3 --lookups 0.03 --through-pool 0.01 --plain-keys   # on 19
```

These are three runs of f4ad499d and of 0.3, in turn, with 2 million keys and at most one core stolen. The loads are short, and in today's fleets the trials of the sleep, below, ran between them.
0.3's daemons get today's synthetic owners, with today's pace of frames. No answer was wrong, and no lease was lost.

| | Today | 0.3 |
|---|---|---|
| **All lookups, 14 cores.** Refused in the first load after the fill, % | 9, 5, 3 | 5, 2, 1 |
| Refused in a later load, % | 1, 0, 0 | 7, 2, 0.3 |
| Its commits | 97/358, 97/245, 77/205 | 187/513, 124/360, 92/260 |
| Its cores | 12.7, 12.8, 12.9 | 13.3, 13.1, 13.4 |
| With 17 million keys, one run: refused in three loads, % | 3, 8, 3 | 9, 2, 3 |
| **Plain keys, 19 cores.** Refused in the later load | 0 | 0 |
| Commits | **92/219, 67/161, 51/106** | 48/85, 46/84, 47/104 |
| Cores | **15.8, 15.9, 15.8** | 14.8, 13.9, 14.4 |
| The writers' | 7.1, 7.0, 6.9 | 6.2, 5.7, 5.9 |
| The link threads' | 6.5, 6.5, 6.5 | 6.1, 5.9, 6.0 |
| Thousands of frames a second from the masters | 126 | 87 |

**With all lookups, the machine is full.** The load's threads use 12.0 of their 12 cores, the mirrors 6.0 of 6, and the masters' threads wait for twice as long as they run.
The mirrors' cores are the price of this release, which a real fleet spreads over its hosts. So whatever else slows the machine becomes refusals. One fleet refused 44% in its first load and 0.1%
in its eighteenth, with the same code, while only 0.8 and 0.2 cores were stolen. The first load is also the worst on a quiet host. We did not find out why, and the results' page measures only that one.

**With plain keys, the load's threads are full too**, at 9.9 of 10 cores, since they get half as many frames again. So some of that p99 is theirs: their own lateness has a p99 of 16 to 35 ms.
No function has a tenth of the writers' time, and those that lead are the prefetches and the first search of a page.

### What was tried

The machine drifts by more than most changes gain. So [switches](masters-switches.patch) changed from one load to the next, within one fleet and in random order. Each figure is the median of four or five loads.
The writers' time is taken relative to the link threads', which cancels the drift.

| | The writers' time | Commit: plain keys | All lookups | Tagged keys, 3% of the lookups |
|---|---|---|---|---|
| As it was | | 73/165 | 90/212 | 17/36 |
| **Spare pages in the heap** | 6% less | | | 16/32 |
| An entry is freed while it is in the cache | 2% more | | | 17/38 |
| Six lines of a page are prefetched, not four | 1% more | | | 17/36 |
| Those three | 5 to 8% less | 72/162 | 80/214 | |
| No events at all, to see their cost | 2% less | | | 17/35 |
| A leader's turns go before followers' | | 73/145 | 75/186 | 16/35 |
| An idle writer takes the others' turns | 1% more | 56/116 | 79/176 | |
| Long slices for writers, and link threads that do not preempt | | 74/154 | | |
| Two thirds as many frames of answers | | 73/148 | | 17/47 |
| A crowded link thread sleeps for 1 ms after each round | | **48/94** | **71/150** | **17/30** |

**Only the spares were taken.** They were measured as lists of each thread, and then built under the heap's lock, so that a table's end returns its slabs. That form was not timed by itself.

**The sleep is the cure for plain keys' tail, and it was not taken.** It spares the link threads 0.2 to 0.9 cores, and adds 0.6 ms to a renewal's median on a calm machine. In the three runs above it gave plain keys 74/152, 47/92 and 41/83,
and with all lookups it refused nothing, even with 17 million keys. But `test_starved_masters.py` failed with it, in one of two runs on a crowded machine, where 270 of 900 links were answered too late. It passed four runs on a quiet one.
A form that sleeps only until 1.5 ms after it last woke failed one of four there. Without any sleep, all four passed. That is too few to blame the sleep or to clear it, and the cause was not traced.
[The patch](gathering-frames.patch) is the first thing to try next, and then the idle writers, which came too late to be simulated.

**Wrong guesses.** On a crowded machine, freeing an entry early seemed to save 7%, and the longer prefetch 3%. Neither showed on a quiet one. We expected fewer answers to give 0.3's waits back, and they did not.
[Gathering frames](cheaper-frames.md#options) had been dismissed for saving no cores in the sum. Its gain is in the tail.
