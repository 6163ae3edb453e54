# The masters at the full rate

What [lanes](lanes.md), [one message for a chain](chains.md), [tags](tags.md), [cheap failovers](cheap-failovers.md), [snapshots in place](snapshots-in-place.md) and [steadier leases](steady-masters.md) came to together.
**On a quiet machine the masters carry the full rate, and keep their leases at twice that. The aims for waits and cores are missed, and so is that for separate machines.**
Unless a section says otherwise, five masters share 19 virtual cores of an EPYC, and 600 synthetic owners the other 13. No run had a wrong answer.

## The state of each aim

At b6878051, with `bench/main_job.py`. Each row gives its three runs in order, and waits are a lookup's, in ms. The VM's host took cores in the first runs: 2.6 in the five minutes, 11 with `--spin`, up to 8.6 with one master, and otherwise up to 1.4.
The five minutes, and the failover at their end, have 17 million keys. To save time the other loads last only 3 or 4 s, with a million keys, or 300,000 on five cores.

| Aim | Result | |
|---|---|---|
| Five minutes: nothing refused | 8% of the saves and 0.6% of the lookups; 19 saves of 90 million; nothing | met in one run, nearly in another |
| No lease lost | 480; none; none | met in two |
| No leader changed | none | met |
| Memory is flat | 11.3 to 11.9 GB; 10.2 to 10.4; 10.3 to 10.4. Under 1% in each second half. | met |
| p99 twice the bare round trip's | 492; 44; 46, which is 133; 14; 15 times. The p50 is 10.5; 2.4; 2.0. | **missed** |
| On 10 cores | 15.1; 16.3; 16.1 | **missed** |
| With `--spin`, 0.6 ms | 560; 48; 83 | **missed** |
| 1.5 and 2 times the rate, stalls, five cores: no lease lost, no leader changed | none | met |
| 90% of the peak at twice the rate | 439; 510; 544 thousand puts, more than at 1.5 times, and no lookup refused | met |
| With threads stalled for up to 100 ms | Nothing refused; p99 66; 59; 47 | met |
| On five cores, at the full rate | 95; 82; 100% of their most puts, and no lookup refused | met in two |
| On five cores, at twice the rate | 97; 69; 72%, with 0.6; 0.3; 0% of the lookups refused | **missed** in two |
| Calm two seconds after twice the rate | p99 44; 15; 13. Before it, the last two had 15; 8. | about met |
| The same on five cores | 84; 25; 37, against 105; 59; 16 | met in two |
| The busiest master is killed: no lookup refused, every placement decided | None refused. Two million decided in 5.5 s, of which 1; 7; 8% were refused or aborted. | met, but **only 0.2 to 0.3 million were undecided at once** |
| Their p99 is 100 ms | 286; 435; 254. The owners' own lateness was 185; 337; 141. | **missed** |
| 2,000 owners lose no lease | None, with 13; 10; 2% of the saves refused. In the second run 19 groups moved, and we did not find why. | met |
| 4 million lookups and a million puts | One master: 5.7 million, and 834; 857; 827 thousand, at a p99 of 719; 184; 198. At 2.2 million and 400,000 it is 245; 2.6; 2.6. | The owners' 13 cores are full, and so is its busiest thread |
| A `match` of 16,000 plain keys in 10 ms | p50 20.4; 13.9; 12.6 | **missed** |
| Bug 43's test | Six passes of six, on five cores of a busy VM | met |
| The independent check's floods cost no lease | None beside 4 or 12 busy loops, but [every owner's beside 32](steady-masters.md#late-heartbeats) | **missed** |
| ThreadSanitizer under load with faults | No report: the benchmark with a kill and with a pause, and two minutes of the independent check with 49 faults | met |
| `under_faults.py` with real owners | Not run again here | |

**The bottleneck is still frames.** Five leaders keep 3,000 links busy, with about 155,000 frames a second, and five replicas each miss their caches for every put. One master alone serves a third more on 11 cores, at a p99 of 2.6 ms.
The synthetic owners also fill 12 of their 13 cores, and at p99 begin a lookup over 20 ms late, which counts as its wait.

### Five masters of 8 cores, and twenty machines of owners

Five minutes at the full rate, with 17 million keys, built just before 13df8aa5. The network is tunnelled, and speeds vary between runs. Waits are the median machine's p50 and p99. With the trials, this took 63 core-hours.

| Shards | Saves refused | Leases lost | Groups moved | A lookup | A bare round trip | Most cores stolen from a master, over 30 s |
|---|---|---|---|---|---|---|
| 48 | 2.3% | 12,088 | 40 | 11, 252 | 5.4, 53 | 2.1 |
| 48 | 1.9% | 10,256 | 20 | 13, 212 | 5.7, 47 | 3.2 |
| 48 | 0.2% | 0 | 0 | 13, 59 | 6.6, 34 | 2.4 |
| 15 | 3.0% | 66 | 0 | 12, 80 | 5.4, 42 | 2.3 |
| 15 | 0.1% | 0 | 0 | 12, 41 | 6.2, 27 | 1.3 |

**The aim is missed**, though no lookup was refused, and [before](#on-separate-machines) it was 18%, 256,000 leases and a hundred moves. One master heard no quorum in time for a second, and stepped down, three times in all. Its groups went back later.
It should hand them over while it still has a lease, which is not built.

**New fleets still get 48 shards.** Fifteen look better here and [on one machine](tags.md#at-the-full-rate), but have not been tried in an overload or a failover.

The rest of this page is earlier work.

## With fewer frames and leaders

At 2546a966, after [those changes](few-leaders.md). The first four rows have 17 million keys, and the others 2 million. Each is one run unless it gives several, and waits are a lookup's p50 and p99, in ms.
The owners' 13 cores were nearly full throughout, and in some runs the VM's host took cores too. The rows marked * are at a98c9fea, whose owners [hedged too much](few-leaders.md#an-overload-that-kept-itself-going).

| Aim | Result | | Cores stolen |
|---|---|---|---|
| Five minutes: no lease lost, no leader changed | none | met | 0 |
| Memory is flat | 10.3, 10.5 and 10.5 GB after 30, 150 and 300 s | met | 0 |
| Nothing refused | 3% of the saves, and a lookup in 12,000. Two runs of 8 s refused 30% and 6% of the saves. | missed | 0 |
| p99 twice the bare round trip's, on 10 cores | 11, 119: 42 times, on 16.9 cores. The short runs had 36, 278 and 11, 178. | missed | 0 |
| 1, 1.5, 2 and 1 times the rate: no lease lost, no leader changed | none | met | 2 to 3 |
| 90% of the peak there | 179, 120, 168 and 176 thousand puts. **4, 17, 21 and 2% of the lookups were refused**, where five leaders had refused none. | missed | 2 to 3 |
| Threads stalled for up to 100 ms: no lease lost, no leader changed | none, but half of the saves were refused before, during and after | met in part | 4 to 6 |
| The busiest master is killed: every placement decided | within 7.5 s, with 1.4 million undecided at once | met | 0 |
| No lookup refused there, and a p99 of 100 ms | 30,000 keys refused; 23, 1,422 | missed | 0 |
| Five cores in all: no lease lost, no leader changed * | none, but lookups crowd out the saves, as before | met in part | 0 |
| With `--spin`, 0.6 ms * | 86, 479 | missed | 0.4 |
| 2,000 owners lose no lease * | 150,000 lost, with no change of leader | missed | 2.6 |
| 4 million lookups and a million puts * | One master: 2.1 million and 394,000 at 4, 51, with next to nothing refused; at most 4.1 million and 439,000. Its link threads and the owners are full. | missed | 0 to 3 |
| Bug 43's test * | Six passes of six, on 8 cores of a busy VM. Nothing was changed for its sake, so its mark stays. | | |
| The independent check's floods * | No leader changed in eight, but three cost every owner a lease | missed | |

## Each aim

Before those changes, at 8c440969, with `bench/main_job.py`. **These are one run each**, where three were wanted. Only the first has 17 million keys, and the others 2 million. Waits are a lookup's p50 and p99, in ms.

| Aim | Result | | What stops it |
|---|---|---|---|
| Five minutes: no lease lost, no leader changed | none | met | |
| Nothing refused | 146,000 saves a second of 302,000, and 7 lookups | missed | The machine is full: the masters use 16.8 cores, the owners 12.7, and the host took 1.2 |
| p99 twice the bare round trip's, on 10 cores | 75, 523: 237 times | missed | [Frames](#frames-are-the-cost) |
| Memory is flat | 11.4, 13.2 and 14.0 GB after 30, 150 and 300 s | missed | [Not known](#memory) |
| With `--spin`, 0.6 ms | 105, 458 | missed | No core is free to spin on |
| 1, 1.5, 2 and 1 times the rate: no lease lost, no leader changed | none | met | |
| 90% of the peak, and calm two seconds later | 273, 267, 272 and 238 thousand puts, and no lookup refused; p99 172, 256, 1,279 and 197 | met, but calm is itself an overload | |
| Five cores in all, at 0.25, 0.5, 1, 2 and 0.25 times the rate: no lease lost, no leader changed | none | met | |
| 90% of the peak there, and calm afterwards | 47, 37, 19, 0.2 and 32 thousand puts, with up to 2.8 million keys looked up; p99 290 before and 381 after | missed | Saves are shed first |
| Threads stalled for up to 100 ms: no lease lost, no leader changed, 90% served, calm afterwards | none; 245, 224 and 202 thousand puts before, during and after; p99 177, 198 and 183 | met | |
| Bug 43's test passes | [six times of ten](lanes.md#starved-masters) | missed | The consensus threads stand still |
| The independent check's floods | not run here | | |
| The busiest master is killed: no lookup refused, every placement decided | none; 1.54 million committed and 0.46 million refused or aborted, within 9.6 s | met, with only 0.9 million undecided at once | |
| Their p99 is 100 ms | 85, 1,229, from a calm 64, 215 | missed | Four masters carry what five could not |
| `under_faults.py`, with a master killed | The restores' p99 is 0.86 times calm's | met | |
| 2,000 owners lose no lease | One group changed its leader, so each lost one; 55% of saves refused | missed | More links make smaller frames |
| 4 million lookups and a million puts | One master with 2,000 owners: 2.2 million keys and 401,000 puts with nothing refused, at 19, 64; at most 4.1 million and 371,000 | missed | Its busiest link threads are at 97%, and the owners' 13 cores are full |
| A `match` of 16,000 keys in 10 ms | [16 to 18 ms](chains.md), at an earlier commit. Here the case did not end within the 20 s that we allowed it. | missed | Cold caches, in four stages |
| Separate machines | [below](#on-separate-machines) | missed | The tunnels, and stolen cores |

The benchmark counts a chain's missing keys and a restore's grants as lookups too, so the full rate is 1.6 million keys a second.

## Frames are the cost

Before this work, at 58c6b336, two runs of 10 s refused 26% of the saves, with waits of 81 and 250 ms. This is a trial build between that and 8c440969, with switches for the pace of rounds and for the writers. Three runs of 5 s each:

| | Saves refused, thousands a second | p50; p99 | Frames in, thousands a second | Cores: links, writers, consensus |
|---|---|---|---|---|
| The defaults: five leaders, 48 shards | 51, 46, 57 | 46; 158, 174, 158 | 274 | 11.1, 4.9, 1.7 |
| 15 shards, and 2 ms between rounds for each entry | 51, 50, 27 | 36; 145, 149, 118 | 296 | 11.4, 4.8, 1.4 |
| And two link threads and two writers on each | 32, 14, 12 | 18; 113, 60, 56 | 333 | 9.9, 4.9, 1.8 |
| And 16 cores for the owners, of the 32 | 77, 58, 76 | 19; 74, 73, 79 | 303 | 9.3, 4.2, 1.5 |
| 15 shards, one link thread, one writer | 74, 61, 28 | 93; 241, 244, 217 | 146 | 5.0, 4.3, 1.7 |
| 48 shards, two link threads, two writers | 111, 70, 46 | 21; 270, 192, 245 | 296 | 9.8, 4.6, 2.8 |
| One leader of 15 shards | 0, 6, 32 | 6; 51, 99, 108 | 300 | 7.8, 5.8, 1.1 |
| One leader of 48 | 31, 1, 2 | 15; 122, 92, 125 | 208 | 7.1, 6.3, 1.6 |

With five leaders a frame and its answer cost the link threads 30 to 40 µs, whatever is in it. A chain asks 4.3 masters, so the chains alone make 155,000 frames a second, and the saves about as many.
Ten cores in all cannot carry that. The next design to try is a tag in the key that keeps a chain on one or two shards. It is not built.

**The shards stay at 48.** With the default threads, fewer gained no more than the runs differ. Fewer threads gain on this machine, where each master takes all 19 cores for its own, and we did not try them on separate ones.

## Memory

Before this work five minutes added 4%. Now they add 24%, and a master on its own machine went from 2.2 to 3.2 GB.

**We suspected the allocator, wrongly.** With 8.5 million keys on a busy VM its free memory stayed at 60 MB for two minutes. A count by size showed pages that grew by 8%, since each might [keep 20 free slots](snapshots-in-place.md), and 40 MB that
we took for the tables of grants. We put the rest down to the buffers of lanes and links, which stayed as large as any stall had made them, but did not trace that.

Pages now keep 12 free slots, and buffers 32 KiB. Five minutes then add 2%, and nothing in their second half. Neither change was measured by itself, and that run was also less overloaded.

## What a follower costs

One thread applied puts and evictions to 48 shards of 200,000 keys, on a busy VM: 750 ns a command. Two more steps of prefetching, for the page's address and for each owner's sums, made that 600.
At first they gained nothing, since GCC drops the calls of a function that only prefetches. Writers also take the event feed's lock once for 32 commands, and not for each eviction; that was not measured by itself.

## On separate machines

**The question.** On one machine the masters share their cores' caches and a loopback, and an earlier trial with one leader looked well there and collapsed on separate machines.
With lanes, do five masters of 8 cores carry 600 owners' full rate for five minutes, with nothing refused and no lease lost? And should all five lead, or one?
That takes 25 machines: five for the masters, and twenty of 3 cores for 30 owners each.

Their network is tunnelled, through one thread on each machine, and their hosts took up to 4 of a master's 8 cores. Each row is one run, with the waits of the median machine.
The first seven have lanes alone, 2 million keys and 8 or 12 s. The last two are at b89b7ea9. It took 29 core-hours.

| | Saves refused | Leases lost | Elections heard | p50, p99 | Bare p99 |
|---|---|---|---|---|---|
| Five leaders, 48 shards | 2% | 0 | 0 | 32, 186 | 86 |
| Again | 13% | 1,858 | 0 | 59, 594 | 174 |
| 15 shards, 2 ms for each entry | none | 7,955, with half the rate before it | 3,600 | 24, 106 | 53 |
| Again | 26% | 14,993 | 3,603 | 133, 2,441 | 361 |
| 10 shards, the same | 18% | 5,217 | 1,208 | 92, 4,748 | 422 |
| 5 shards, 4 ms | 10% | 0 | 0 | 19, 82 | 39 |
| One leader of 8 shards | 60% | 48,642 | 9,600 | 501, 3,280 | 369 |
| One leader of 48 | 73% | 1,440 | 0 | 65, 759 | 192 |
| **The defaults, 17 million keys, five minutes** | 18% | 256,485 | 65,322 | 47, 2,936 | 154 |

**The aim is missed, and five leaders stay.** One leader's tunnel is full, at 96% of its core. With five, each is at 80 to 95%, and in the long run one master lacked over two of its cores for most of the time.
Groups then moved about a hundred times, and each move cost every owner a lease. So this measures the machines as much as the masters, but masters should ride that out better.

A master used 1.9 cores for its links, 1.0 for its two writers and 0.45 for consensus, and its network 1.7. The chart asks for 8, which leaves room for two masters to be down.

**A wrong guess: that the consensus thread was full.** `top -H` showed it at 99.9% on every master, as in the earlier trial. The kernel's own count for that thread was 43%, and 23% with 15 shards and slower rounds.
