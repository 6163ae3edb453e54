# The main job, against its aims

## Where it stands

These are three rounds at 4a84f59d, with default settings, on a VM with 32 AMD EPYC cores and loopback. [The results](../docs/results.md) have the same runs in milliseconds, beside all three peers.
No answer was wrong. Semicolons divide `chat`, `agents-fast` and `conversations-fast`. Figures marked † are [from 1247d19c](all-peers.md).

| Aim | Every run | |
|---|---|---|
| A restore's p99 is at most 0.4 of the best peer's | 0.35, 0.42, 0.39; 0.38, 0.39, 0.41 | **missed in one run** of each |
| The same on `agents` | 0.50, 0.49, 0.46† | **missed** |
| And 0.5 on the conversations | 0.67, 0.65, 0.69. On `conversations` 0.41, 0.44, 0.43†. | **missed** at the higher load |
| The same at 70% of the knee | 0.37, 0.33, 0.41† and now 0.35; 0.22, 0.21, 0.18†; 0.49, 0.42, 0.42† and now 0.34 | met, but for one run |
| Hits are 0.97 of an ideal LRU's, and 1.15 on the conversations | 0.997, 0.998, 0.999; 1.003, 1.002, 1.014; 1.181, 1.161, 1.166 | met |
| The same with the conversations' blocks of 1 MiB | 1.035, 1.068, 1.022†. At the knee 1.135, in one run. | **missed** |
| 1.25 times memcached's bytes for a core-second, or 1.0 on the conversations | 0.90, 0.88, 0.90; 0.86, 0.86, 0.88; 0.71, 0.69, 0.66 | **missed** |
| A save takes half the time of [the baseline](honest-benchmarks.md#beside-all-three-peers), which ran on another VM | By medians, p50 0.76; 0.43; 0.72, and p99 0.84; 0.63; 0.83 | **missed**, but for the agents' p50 |
| A cold 256 KiB takes 3.5 times a bare copy | 3.98, 4.45, 4.00 | **missed** |
| And 2.5 times after a `match` | 2.31, 2.501, 2.37 | missed by a hair in one run |
| 32 MiB take 1.2 times | 1.42, 1.49, 1.48, **up** from 1.36 at 98d45097, though in 3.2 ms and not 3.35 | **missed** |
| A p99 of 1 ms up to 1 MiB, at a host's full rate | 1.75, 2.01, 1.98 ms | **missed** |
| The same from Python | A cold 256 KiB 535, 552, 496 µs, or 376, 397, 373 after a `match`. 32 MiB 5.2, 5.4, 5.4 ms. The p99 at the full rate 3.2, 3.0, 3.0 ms. | **missed** |
| A prefix of 9 GB comes at 80% of the bare rate, and evicts nothing | 24.2, 23.4, 24.9 GB/s, and bare TCP on 16 streams 20.9, 24.4, 24.9. No eviction. | met |
| `local` is no worse | p99 16.4, 17.3, 18.0 µs with trusted memory, and the baseline's 18.6 to 22.5 | met |
| `fanout` is no worse | 68, 81, 73 ms on 8 hosts and 81, 95, 94 on 32. The baseline took 382 and 180, and 7286f35c 67 and 78. | met |
| `under_faults.py` is no worse | With an owner stopped, the p99 was **4.93**, 0.90 and 0.98 times calm's | **missed in one run**; no other fault was run |
| `flood` is no worse than at 4dea12d | In one run at f0997831, the p99 of a put was 209 ms against 786, and of a restore 13.7 against 40.8 | met then, and **not run since** |

The VM's host took at most 0.06 cores during poolkv's replays with copies. From the three minutes that ended with the bad run of a stopped owner it took 97 core-seconds, and from the other two such turns 25 and 13.
That is the likely cause, but it was not shown.

Restores of **views** on `chat` had a p99 of 6.8, 8.2 and 6.0 ms, with 2 s stolen from the second. [On another VM](baseline.md) that was 9.7 to 10.3 at cd62defb, and 8.0 to 9.0 at d9e41ea.
Their hits are 0.992 of an ideal LRU's, down from 0.995, probably for [the larger headroom](critical-path.md#views).

| Miss | The bottleneck | Designs tried |
|---|---|---|
| A restore's p99 | A slow restore spends nearly half its time waiting for cores, in a dozen places, though most are idle. On the conversations 1.8 ms of 4.4 pass before the worker has its links. | [Reads that pass saves, shared links, copying ahead and more](critical-path.md) gain 3% together. [Priorities, divided cores and other numbers of streams](waiting-for-cores.md); [one leader](one-leader.md). |
| Bytes for a core | Of 8.9 cores on the conversations, second copies take 2.8 and the masters 2.6. memcached takes 6.1 in all. | [A run of blocks as one thing](runs.md) gains about 4% there. One leader [gains up to a third](#with-one-leader), but is unsteady in floods. |
| Saves | [The second copy, the commit, and in the tail the credit](runs.md#where-a-saves-time-goes) | [Closer rounds](saves.md) cost the masters' time, and [more credit](runs.md#what-was-not) costs saved values in a burst. |
| Cold blocks, and the full rate | Five wake-ups in a row, with code that runs cold | [Polling](wake-ups.md#polling-only-while-an-answer-is-due), and [hints](direct-restores.md), which need a `match` |

**Why saves became slower after 58c6b336.** A put now [holds its credit until it is decided](credit.md). With twice the credit, the conversations' saves had a p99 of 51 ms in one run, against 63 to 74 in the thirteen before it.
That run also had its first log segment written ahead. The credit stays, since a larger one loses saved values in a burst. The 7 to 9% in the restores' p99 is within the drift of equal runs, 5.6 to 6.2 ms, and no cause was found.

## At 7286f35c

7286f35c with default settings took turns with memcached and with 58c6b336, which is from before the masters' new threads, [the credit for saves](credit.md) and the keepers.
There were three rounds of `bench/main_job.py --stores poolkv-copies,memcached`, on a VM with 32 AMD EPYC cores and loopback.
No run that ended had a wrong answer, and in the replays poolkv failed no request and refused no save.

### The aims

Ratios are of medians. Three figures in a row are for `chat`, `agents-fast` and `conversations-fast`. The baseline is 615c8e64, and its figures are [from another VM](#its-runs).

| Aim | Result | |
|---|---|---|
| A restore's p99 is at most 0.4 of the best peer's, or 0.5 on the conversations | 0.52, 0.44, 0.80 of memcached's | **missed** |
| Hits are 0.97 of an ideal LRU's | at least 0.992 | met |
| And 1.15 on the conversations | 1.153 to 1.155 | met, narrowly |
| 1.25 times memcached's bytes for a core-second, or 1.0 on the conversations | 0.81, 0.80, 0.70 | **missed** |
| A save takes half the baseline's time | p50 0.67, 0.61, 0.93; p99 0.61, 0.58, 0.99, against slow runs of the baseline | **missed** |
| A cold 256 KiB takes 3.5 times a bare copy | 4.06 | **missed** |
| And 2.5 times after a `match` | 2.42 | met in two runs of three |
| 32 MiB take 1.2 times | 1.56, or 1.24 after a `match` | **missed** |
| A p99 of 1 ms up to 1 MiB, at a host's full rate | 1.6 ms for 256 KiB and 2.2 for 1 MiB, in two runs | **missed** |
| The same from Python, in three runs at f319552a | p50 of a cold 256 KiB 537, 544, 531 µs, or 380, 387, 360 after a `match`; 32 MiB 5.8, 5.2, 6.0 ms; the p99 at the full rate 1.9, 1.7, 1.9 ms for 256 KiB, and 3.4, 3.0, 3.4 for 1 MiB | **missed** |
| A prefix of 9 GB comes at 80% of the bare rate, and evicts nothing | [24 to 25 GB/s](long-restores.md#the-long-prefix), where bare TCP moved 21 | met at 45e6072c |
| `fanout` is no worse | 67 ms on 8 hosts and 78 on 32; [the baseline](long-restores.md#the-crowd) 382 and 180 | met, for threads that share a client |
| `flood` is no worse | | not measured |

`flood` replays 40 s more than once, so the 70 s that it was given were too few. The knees, `local` and `under_faults.py`
were last compared [at debe0950](#its-aims). memcached was [the best peer](honest-benchmarks.md#beside-all-three-peers) when all were tried, so the others did not run.
[What stays missed, and why](long-restores.md#what-stays-missed-and-why) has the bottlenecks.

### Every run

| Case | Store | Restore p99, ms | Save p50, ms | Save p99, ms | Hits, of an ideal LRU's | GB a core-second | Stolen, s |
|---|---|---|---|---|---|---|---|
| `chat` | poolkv | 8.1, 7.8, 8.3 | 5.2, 5.1, 5.7 | 17.8, 17.1, 18.4 | 0.997, 0.998, 0.998 | 0.791, 0.808, 0.760 | 0.0, 0.1, 0.7 |
| | 58c6b336 | 8.4, 7.7, 8.6 | 5.1, 5.2, 5.5 | 18.3, 18.4, 17.1 | 0.999, 0.998, 0.998 | 0.811, 0.806, 0.774 | 0.0, 0.0, 0.5 |
| | memcached | 15.6, 15.6, 17.1 | 1.5, 1.4, 1.8 | 10.8, 10.0, 11.0 | 0.987, 0.994, 0.985 | 0.981, 1.055, 0.862 | 0.0, 0.0, 1.5 |
| `agents-fast` | poolkv | 13.9, 13.2, 14.9 | 18.2, 17.6, 20.0 | 152, 132, 142 | 0.992, 1.001, 1.001 | 0.506, 0.527, 0.477 | 0.1, 0.1, 1.6 |
| | 58c6b336 | 14.8, 12.9, 14.8 | 16.6, 16.4, 18.8 | 129, 116, 141 | 1.006, 0.997, 0.995 | 0.513, 0.536, 0.481 | 0.1, 0.0, 1.4 |
| | memcached | 34.7, 31.4, 28.5 | 4.2, 3.6, 3.7 | 48.4, 43.9, 40.5 | 0.888, 0.896, 0.886 | 0.575, 0.632, 0.656 | 0.0, 0.0, 0.1 |
| `conversations-fast` | poolkv | 6.1, 5.8, 5.9 | 16.7, 15.4, 15.9 | 70.5, 65.4, 64.1 | 1.154, 1.155, 1.153 | 0.101, 0.112, 0.108 | 0.0, 0.0, 0.2 |
| | 58c6b336 | 5.6, 5.4, 8.7 | 15.3, 15.1, 19.3 | 56.0, 53.6, 77.3 | 1.132, 1.141, 1.116 | 0.108, 0.111, 0.088 | 0.1, 0.0, 12.8 |
| | memcached | 7.4, 6.9, 7.4 | 2.9, 2.5, 2.8 | 22.2, 19.3, 20.9 | 1.050, 1.061, 1.044 | 0.150, 0.166, 0.154 | 0.0, 0.0, 0.2 |

**Saves on the traces have become slower since 58c6b336.** The agents' p50 is 6 to 10% longer in each round. In the two quiet rounds a save's p99 is 14 to 18% longer on the agents and
22 to 26% on the conversations, whose restores' p99 is 7 to 9% longer too. These runs do not say which change did it.

| `fanout`, the last reader's wait in ms | 8 hosts, the median round | The worst | 32 hosts, the median round | The worst | Stolen, s |
|---|---|---|---|---|---|
| poolkv | 67, 63, 67 | 78, 75, 90 | 78, 81, 72 | 89, 99, 87 | 0, 2, 1 |
| 58c6b336 | 429, 559, 527 | 602, 593, 640 | 239, 246, 196 | 299, 297, 332 | 1, 1, 14 |

| `copies`, µs | Cold, p50 | p99 | Times bare | After a `match`, p50 | p99 | Times bare |
|---|---|---|---|---|---|---|
| 256 KiB | 456, 441, 396 | 764, 850, 674 | 4.05, 4.62, 4.06 | 240, 302, 284 | 484, 641, 711 | 2.42, 2.76, 1.99 |
| 1 MiB | 653, 760, 666 | 1,026, 1,266, 1,110 | 2.27, 2.59, 2.25 | 423, 480, 517 | 666, 735, 801 | 1.46, 1.51, 1.74 |
| 8 MiB | 1,683, 1,749, 1,765 | 2,220, 2,515, 2,187 | 2.25, 2.03, 2.26 | 1,356, 1,413, 1,544 | 2,059, 2,302, 2,313 | 1.74, 1.67, 1.67 |
| 32 × 1 MiB | 3,531, 3,809, 3,793 | 5,358, 6,106, 5,390 | 1.56, 1.69, 1.52 | 2,892, 3,711, 2,957 | 4,243, 6,570, 4,342 | 1.24, 1.32, 1.20 |

| `full-rate`, µs | Restore p50 | p99 | Save p50 | p99 |
|---|---|---|---|---|
| 256 KiB | 567, 608 | 1,585, 1,561 | 2,433, 2,679 | 4,637, 5,161 |
| 1 MiB | 940, 940 | 2,220, 2,187 | 3,695, 3,760 | 5,947, 7,094 |

A `match` of 16,000 keys took 15.2 and 18.5 ms at p50, and 22.9 and 30.7 at p99. In the second round 3 s were stolen during `copies` and 4 during `match`, and otherwise about none in these three cases.
The third round ran out of time during `full-rate`.

## Earlier, at debe0950

debe0950 with default settings took turns with [the baseline](honest-benchmarks.md), 615c8e64 with the later benchmarks laid over it, and with memcached.
The cases are those of `bench/main_job.py --stores poolkv-copies,memcached`, on a VM with 32 Zen 3 cores and loopback.
No run that ended had a wrong answer, and poolkv failed no request and refused no save.

One of poolkv's three runs of `agents-knee` did not end within its limit of 35 s. That was a cold VM, and no hang: on another, with a longer limit,
the runs took 45, 23 and 22 s.

### Its aims

Ratios are of medians. Three figures in a row are for `chat`, `agents-fast` and `conversations-fast`.

| Aim | Result | |
|---|---|---|
| A restore's p99 is at most 0.4 of the best peer's, or 0.5 on the conversations | 0.44, 0.49, 0.87 of memcached's | **missed** |
| The same at 70% of memcached's knee | `chat` 0.45 | **missed** |
| | the conversations 0.42; the agents 0.20 and 0.17, in the two runs that ended | met, against memcached alone |
| Hits are 0.97 of an ideal LRU's | at least 0.985 | met |
| And 1.15 on the conversations | 1.10 to 1.13, **down** from the baseline's 1.13 to 1.17 on `conversations-fast` | **missed** |
| 1.25 times memcached's bytes for a core-second, or 1.0 on the conversations | 0.94, 0.85, 0.64; at the knees 0.93, 1.01 to 1.21, 0.95 | **missed** |
| A save takes half the baseline's time | p50 0.69, 0.65, 0.98; p99 0.67, 0.56, 1.00 | **missed** |
| A cold 256 KiB takes 3.5 times a bare copy | 4.31, in one run | **missed** |
| And 2.5 times after a `match` | 2.35, in one run | met |
| 32 MiB take 1.2 times | 1.73, or 1.37 after a `match`, in one run | **missed** |
| A p99 of 1 ms up to 1 MiB, at a host's full rate | 1.6 and 2.0 ms, in one run | **missed** |
| The same from Python | | not measured |
| A prefix of 9 GB comes at 80% of the bare rate | 55% of the best, in one run | **missed** |
| And evicts nothing | nothing, in that run | met |
| `local` is no worse | p99 16.5, 24.8, 18.6 µs; the baseline's 20.3, 18.6, 22.5 | met |
| `under_faults.py` is no worse: the p99 in ms, calm and after the fault | An owner is killed: 32.8 and 30.7, 13.4 and 11.2, 11.6 and 10.3; the baseline 30.9 and 22.4, 20.0 and 16.7, 18.0 and 15.1 | met, but for the VM's first run |
| | A master: 53.1 and 30.5, 12.6 and 12.8, 11.3 and 11.5; the baseline 28.0 and 22.0, 22.5 and 21.2, 20.5 and 21.4 | likewise |
| `fanout` and `flood` are no worse | `fanout` took 1.20 times as long on 8 hosts, and 1.32 on 32 | **missed** |

Time also ran out before `agents` and `conversations`, and before Valkey, Mooncake and the baseline at the knees. memcached was
[the best peer](honest-benchmarks.md#beside-all-three-peers) on the three cases in which all were tried.

### Its runs

| Case | Store | Restore p99, ms | Save p50, ms | Save p99, ms | Hits, of an ideal LRU's | GB a core-second | Stolen, s |
|---|---|---|---|---|---|---|---|
| `chat` | poolkv | 9.4, 8.1, 8.7 | 6.3, 5.2, 5.4 | 23.4, 17.2, 19.5 | 0.998, 0.998, 0.997 | 0.725, 0.802, 0.766 | 2.9, 0.1, 0.1 |
| | baseline | 22.9, 17.0, 14.8 | 8.6, 7.8, 6.7 | 49.2, 29.0, 24.7 | 0.992, 0.992, 0.993 | 0.572, 0.523, 0.597 | 13.2, 0.2, 0.2 |
| | memcached | 19.9, 15.8, 22.0 | 1.9, 1.5, 1.8 | 13.5, 9.6, 13.7 | 0.986, 0.993, 0.991 | 0.797, 0.970, 0.818 | 2.1, 0.1, 0.1 |
| `agents-fast` | poolkv | 17.2, 14.5, 19.1 | 19.3, 17.5, 20.0 | 138, 125, 147 | 1.013, 0.985, 1.005 | 0.462, 0.493, 0.455 | 3.3, 0.3, 0.1 |
| | baseline | 149, 57.3, 96.2 | 81.5, 23.4, 29.6 | 870, 155, 246 | 0.824, 0.920, 0.903 | 0.239, 0.335, 0.294 | 41.6, 0.4, 0.5 |
| | memcached | 35.0, 31.9, 43.9 | 4.5, 3.8, 4.5 | 46.3, 44.2, 63.6 | 0.884, 0.893, 0.915 | 0.545, 0.601, 0.511 | 0.1, 0.2, 0.1 |
| `conversations-fast` | poolkv | 6.8, 5.8, 6.6 | 17.2, 15.8, 16.7 | 67.4, 60.7, 66.2 | 1.119, 1.109, 1.107 | 0.092, 0.102, 0.095 | 1.3, 0.2, 0.4 |
| | baseline | 12.8, 9.5, 10.0 | 18.8, 16.4, 17.1 | 84.1, 63.6, 66.2 | 1.134, 1.159, 1.165 | 0.073, 0.085, 0.080 | 11.3, 0.5, 0.3 |
| | memcached | 7.6, 7.4, 8.2 | 3.0, 2.8, 3.0 | 20.6, 20.8, 23.3 | 1.016, 1.040, 1.064 | 0.140, 0.155, 0.149 | 0.1, 0.1, 0.1 |
| `chat-knee` | poolkv | 9.8, 9.5, 10.4 | 6.6, 6.2, 6.9 | 23.3, 23.5, 25.4 | 0.995, 0.994, 0.994 | 0.716, 0.751, 0.679 | 0.7, 0.3, 0.8 |
| | memcached | 20.8, 21.8, 28.0 | 2.1, 1.9, 2.4 | 15.2, 14.3, 17.6 | 0.982, 0.989, 0.980 | 0.769, 0.826, 0.685 | 0.3, 0.1, 0.4 |
| `agents-knee` | poolkv | none, 24.1, 31.4 | none, 10.9, 11.6 | none, 170, 220 | none, 1.002, 1.005 | none, 0.744, 0.640 | none, 0.0, 0.5 |
| | memcached | 127, 122, 180 | 5.3, 5.1, 6.6 | 208, 204, 280 | 0.947, 0.987, 0.991 | 0.668, 0.734, 0.527 | 0.1, 0.0, 1.6 |
| `conversations-knee` | poolkv | 16.3, 16.0, 21.2 | 25.5, 25.0, 32.2 | 133, 135, 171 | 1.100, 1.123, 1.129 | 0.132, 0.134, 0.114 | 7.6, 1.1, 7.5 |
| | memcached | 37.6, 38.7, 44.2 | 11.2, 11.1, 12.3 | 111, 115, 122 | 1.043, 1.036, 1.021 | 0.143, 0.139, 0.126 | 2.8, 0.6, 2.3 |

The baseline ran worse here than [on other VMs](honest-benchmarks.md#the-baselines-figures), which flatters the gains over it. Against its runs beside all three peers,
a restore's p99 is 0.74, 0.23 and 0.68 of the baseline's, and a save's p50 0.84, 0.72 and 0.99.

These cases do not report stolen time. The VM's cores waited 43, 6 and 25 s in the rounds of about 200 s that held `copies`, `full-rate` and `prefix`.

| p50 / p99, µs | Cold | Times bare | After a `match` | Times bare | At the full rate | A save at that rate |
|---|---|---|---|---|---|---|
| 256 KiB | 513 / 924 | 4.31 | 246 / 378 | 2.35 | 547 / 1,561 | 2,367 / 4,039 |
| 1 MiB | 899 / 1,356 | 2.39 | 468 / 752 | 1.42 | 928 / 2,003 | 3,580 / 6,144 |
| 8 MiB | 2,036 / 2,381 | 2.25 | 1,430 / 2,153 | 1.74 | | |
| 32 × 1 MiB | 4,121 / 6,308 | 1.73 | 3,269 / 5,161 | 1.37 | | |

So without a `match` a lone block is no faster than at the baseline. The prefix came at 12.7 GB/s. Bare TCP moved 12.3 on 4 streams, 16.9 on 8 and 23.1 on 16.

## With one leader

At f133d2ee [one master led every shard](one-leader.md) of a small fleet, which is now an option. It took turns with
[the baseline and three peers](honest-benchmarks.md#beside-all-three-peers) on another such VM. Its p99 was 0.51, 0.43 and 0.82 of memcached's, and its bytes for a core-second 0.86, 0.98 and 0.85.

| Case | Store | Restore p99, ms | Save p50, ms | Save p99, ms | Hits, of an ideal LRU's | GB a core-second | Stolen, s |
|---|---|---|---|---|---|---|---|
| `chat` | one leader | 8.4, 8.0, 7.9 | 5.7, 5.2, 5.5 | 19.7, 22.0, 21.0 | 0.997, 0.998, 0.997 | 0.818, 0.864, 0.843 | 0.4, 0.1, 0.1 |
| `agents-fast` | one leader | 14.3, 13.8, 13.3 | 23.3, 20.3, 20.9 | 148, 132, 139 | 1.005, 1.010, 0.996 | 0.559, 0.607, 0.592 | 0.5, 0.1, 0.0 |
| `conversations-fast` | one leader | 6.3, 6.0, 5.8 | 18.8, 17.9, 17.5 | 75.8, 67.4, 68.4 | 1.156, 1.133, 1.148 | 0.115, 0.120, 0.123 | 0.1, 0.1, 0.0 |
