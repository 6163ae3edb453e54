# Release 0.4 beside 0.3 and the first version

**The question.** Did sealed links, mirrors and runs make the main job faster for a user, and what did they cost?

c12947f2 stands for 0.4, and b807402b is 0.3. They took turns, three times, on VMs with 32 AMD EPYC cores and loopback. Each ran its own replayer.
Every run is listed, and none had a wrong answer, a failed request or an unsaved block on poolkv. [The results](../docs/results.md) are the same runs of 0.4:
the three workloads on 8 hosts and the limits come from one VM, and the case with 32 hosts, the cold blocks, the prefix and the masters from a second.
Before the first run, each VM touched 96 GiB and replayed `chat` once.

## Encrypted, the default between machines

0.3 got `--store poolkv-copies --server-flags=--encrypt-data`, with the flags of `bench/main_job.py`'s cases. The host stole under 0.35 cores, but for 0.97 in the run with a star.

| | | Restore p50, ms | Restore p99 | Save p50 | Save p99 | Hits, of an ideal LRU's | GB a core-second |
|---|---|---|---|---|---|---|---|
| `chat` | 0.3 | 4.4, 4.5, 4.3 | 20.0, 21.0, 21.3 | 9.7, 9.8, 10.1 | 38, 44, 40 | 0.989, 0.988, 0.989 | 0.377, 0.367, 0.369 |
| | 0.4 | 2.1, 2.2, 2.4 | 8.2, 8.7, 8.6 | 6.0, 6.0, 6.7 | 21, 21, 23 | 0.998, 0.998, 0.997 | 0.680, 0.667, 0.627 |
| Agents | 0.3 | 12.3, 12.6, 14.5 | 52.0, 54.1, 64.6 | 46, 47, 55 | 364, 356, 418 | 0.922, 0.912, 0.927 | 0.200, 0.198, 0.189 |
| | 0.4 | 5.5, 5.5, 5.9 | 16.6, 16.4, 17.0 | 12.4, 13.3, 14.3 | 115, 107, 112 | 1.023, 1.001, 1.012 | 0.416, 0.404, 0.393 |
| Conversations | 0.3 | 1.18, 1.29, 1.21 | 11.4, 12.1, 11.4 | 21.7, 22.2, 22.2 | 102, 106, 105 | 1.164, 1.161, 1.167 | 0.057, 0.056, 0.057 |
| | 0.4 | 1.23, 1.14, 1.22 | 7.2, 7.1, 7.3 | 10.3, 10.0, 10.6 | 56, 53, 82 | 1.195, 1.173, 1.201 | 0.081, 0.083, 0.082 |
| Agents on 32 hosts | 0.3 | 70, 47, 99\* | 416, 265, 635\* | 69, 34, 140\* | 820, 406, 1,338\* | 0.779, 0.819, 0.729\* | 0.177, 0.196, 0.165\* |
| | 0.4 | 8.4, 8.3, 8.6 | 24.1, 22.6, 24.7 | 7.5, 6.8, 7.5 | 86, 81, 78 | 0.979, 0.978, 0.983 | 0.476, 0.495, 0.478 |

By medians, a restore's p99 is 0.41, 0.31 and 0.63 of 0.3's, and a core moves 1.8, 2.0 and 1.4 times the bytes. With 32 hosts 0.3 filled the machine, at 29 to 30 cores,
so its 17 times longer p99 there is a queue's.

**No aim for a restore's p99 against plain memcached is met in any round:** 0.53, 0.54 and 0.74 against 0.5, and 1.01 on the conversations against 0.8.
With 32 hosts the page of 27873c63 had 0.64, from another VM. poolkv's p99 was then 22.2 ms and memcached's 34.5, and they are now 24.1 and 32.6. The two commits did not take turns, so this shows no cause.

## Plain links

The conversations' first three runs are from the first VM, and all others from the second.

| | | Restore p99, ms | Save p50 | Hits | GB a core-second |
|---|---|---|---|---|---|
| Agents | 0.3 | 11.6, 11.7, 12.8 | 11.9, 10.9, 13.0 | 1.002, 0.997, 1.013 | 0.546, 0.566, 0.514 |
| | 0.4 | 12.2, 12.7, 12.8 | 12.0, 11.0, 11.8 | 1.002, 1.015, 1.013 | 0.475, 0.503, 0.479 |
| Conversations | 0.3 | 4.9, 4.9, 4.9, 4.9, 4.8, 5.8 | 11.7, 11.4, 11.8, 11.8, 11.2, 13.4 | 1.196, 1.162, 1.156, 1.170, 1.174, 1.195 | 0.116, 0.115, 0.111, 0.113, 0.119, 0.103 |
| | 0.4 | 5.2, 4.9, 4.9, 5.1, 5.5, 5.2 | 9.0, 8.6, 8.6, 8.8, 8.9, 9.3 | 1.185, 1.190, 1.174, 1.171, 1.189, 1.188 | 0.094, 0.100, 0.098, 0.095, 0.095, 0.092 |

**On plain links 0.4 moves fewer bytes for a core than 0.3: 12% fewer on the agents, and 16% on the conversations.** No run of 0.4 reaches 0.3's worst. Its restores are no faster, and the conversations' saves take a quarter less time.
On the conversations, by the second VM's medians, the masters went from 1.86 cores to 2.49, the owners from 4.28 to 5.10, and interrupts from 0.94 to 1.25. The workers stayed near 2.1.
Feeding the mirrors would cost in just those places, but no run has separated it from the other changes. The aim "0.85 of plain links' bytes for a core" is therefore held against a figure that has fallen:
against 0.3's plain links, sealed ones have 0.74 on the agents and 0.71 on the conversations.

**The conversations have not lost hits.** [An earlier series](saving-runs.md#all-together) seemed to show 2% fewer. Their median is now 1.03 of 0.3's when both encrypt, and 1.01 on plain links, where one commit's runs stray by up to 3%.
The encrypted 1.17 to 1.20 are also what edbd7458 had in that series.

## The first version

[The baseline](baseline.md), d9e41ea, took turns with 5f150f8e on a third VM. That commit adds only fixes of restarts to c12947f2's programs. The baseline's replayer has no store that copies, so both restore **views** here (`--store poolkv`),
and `--encrypt-data` chooses the links. Its replayer [is also older](honest-benchmarks.md). No answer was wrong. The VM's cores waited 16 to 32 s for their host in each turn of the first two rounds, and 1 s in the third.

| | | Restore p99, ms | Save p50 | Hits, of an ideal LRU's | GB a core-second |
|---|---|---|---|---|---|
| `chat`, plain | First | 9.5, 8.1, 7.4 | 3.5, 3.8, 3.5 | 0.981, 0.973, 0.974 | 0.636, 0.602, 0.638 |
| | 0.4 | 7.6, 7.1, 6.2 | 5.1, 5.2, 4.6 | 0.992, 0.992, 0.993 | 0.843, 0.833, 0.899 |
| `chat`, encrypted | First | 31.9, 29.2, 23.8 | 8.0, 8.0, 6.3 | 0.960, 0.960, 0.964 | 0.251, 0.251, 0.262 |
| | 0.4 | 8.6, 16.4, 8.0 | 6.0, 6.0, 5.9 | 0.990, 0.992, 0.992 | 0.697, 0.678, 0.697 |
| Agents, encrypted | First | 7,634, 7,399, 8,103 | 1,934, 1,866, 1,959 | 0.000 in all | 0.000 in all |
| | 0.4 | 32.2, 32.1, 33.0 | 20.3, 19.6, 21.2 | 0.922, 0.912, 0.909 | 0.336, 0.335, 0.327 |
| Conversations, encrypted | First | 9,966, 7,399, 20.8 | 5,184, 320, 28.8 | 0.007, 0.261, 0.878 | 0.000, 0.006, 0.030 |
| | 0.4 | 9.7, 8.6, 7.7 | 11.4, 11.0, 10.7 | 1.171, 1.156, 1.170 | 0.081, 0.081, 0.083 |

Encrypted, the first version cannot carry either trace at this load: it refused 99% of the agents' saves, and kept up with the conversations in one run. On `chat` 0.4 has 0.29 of its p99, and moves 2.8 times the bytes for a core.
**On plain links the first version still saves faster,** in 3.5 ms against 5.1.

**With views, the agents' trace misses the aim for hits:** 0.91 against 0.97, with twice the p99 that restores into buffers have. It did so in the quiet round too. The results show only buffers, which the engines use.
A view of a remote block needs a cached copy in the reader's pool, which is the likely cause. That was not shown, and 0.3's views were not run beside it.

## The other peers

Only `chat` was run, in those same turns of 5f150f8e. poolkv encrypts and restores into buffers, and the peers are plain. The host stole 4 to 5 s from the runs with a star, and under 0.7 from the others.

| | Restore p99, ms | Save p50 | Hits | GB a core-second | Refused saves, % |
|---|---|---|---|---|---|
| poolkv | 10.8\*, 9.0, 8.6 | 7.5\*, 6.8, 6.4 | 0.996\*, 0.996, 0.998 | 0.590\*, 0.631, 0.637 | 0 |
| Valkey | 20.5, 25.8, 24.2 | 3.0, 2.8, 3.1 | 0.993, 0.982, 0.988 | 0.449, 0.464, 0.413 | 0 |
| Mooncake | 397\*, 63.6, 73.1 | 13.0\*, 10.3, 11.2 | 0.879\*, 0.953, 0.953 | 0.229\*, 0.299, 0.270 | 1.7\*, 1.9, 1.8 |

Mooncake failed 85 requests in its first run. Both peers restore more slowly than memcached did on the first VM, so it remains the one to beat.

## The masters at 600 hosts

`bench/main_job.py control` asks for 300,000 puts a second for 8 seconds, beside all lookups. No lease was lost.

| Stolen cores | Puts a second | Refusals | Lookup p50/p99, ms | The masters' cores |
|---|---|---|---|---|
| 0.48 | 223,194 | 78,103 | 11/43 | 12.0 |
| 1.23 | 207,096 | 85,246 | 19/76 | 11.8 |
| 8.28 | 148,191 | 151,955 | 803/1,313 | 9.2 |

The third run measures the VM's host more than poolkv, and stays on the page as its worst. The page held the masters to 10 cores, where the aim has been 8 since runs were designed. It now says 8.
