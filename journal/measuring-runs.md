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

With all lookups, the load and the mirrors take 18 of the 32 cores, and the masters want all of the rest. So that case still refuses 5 to 31% of its saves on one machine, where 0.3 refuses none. The main case below has 3% of the lookups, which leaves the masters 19 cores.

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

**Plain keys are slower than in 0.3**, by a tenth more cores and twice the p99. The writers have the difference. Feeding the mirrors and packing the pages are both new there, and we did not measure them apart.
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
