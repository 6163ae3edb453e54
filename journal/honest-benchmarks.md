# Benchmarks that do not flatter

**615c8e64 is the baseline.** It has the mended benchmarks and no work on speed. Gains are measured from there, so that no
change to a benchmark passes for one.

## What flattered, and what was changed

| Benchmark | Before | Now |
|---|---|---|
| memcached | Its probe, `mg KEY u`, did not count as a use, which cost it up to 16 points of hits. | The probe is a use, and chains are saved last block first, so that their heads go last. |
| Valkey and Redis | Their LRU counts whole seconds, which cost them up to two thirds of their hits. | They evict by milliseconds. |
| Mooncake | Its leases outlasted the pools. | They are shorter. |
| All peers | Outside a network namespace they ran on BBR, which is slow on loopback. | They have poolkv's congestion control. |
| `replay` | Restores queued behind blocking saves on the same threads, as in no engine. | Saves have their own threads, and one that is dropped counts as refused. |
| | Buffers were allocated and first touched inside the timed call. | They exist beforehand. |
| | Traffic was even, and prompts were short. | The workloads `burst` and `long`. It reports local hits with copies, and the time that the machine's host stole. |
| `control` | A request was one round of 1 to 31 keys, in about 5 frames. | It is an engine's four rounds, over chains of 24 or 155 keys that end in misses. |
| | A failover brought no more lookups. | Owners look up their copies in the shards that moved. |
| | The fill used up refused keys, whose lookups were then cheap misses. | It waits until it may write. |

`poolkv-bench limits` is new, and gives the machine's roofline.

## `control` beside real owners

Running the real owner's core for each of 600 hosts would need no comparison. By our estimate it takes 24 cores and 15 GB, which leaves the
masters too little of one machine. So the owners stay synthetic, and `test_control_load.py` compares their counts with those of 12 real owners
under 5 masters. With chains of 20 saved and 5 missing keys:

| For each request | Real | Synthetic |
|---|---|---|
| Probes | 30.0 | 30.3 |
| Reads | 20.0 | 20.4 |
| Puts | 5.0 | 4.9 |
| Evictions | 5.3 | 4.9 |
| Frames that carry a part of a call | 14.3 | 16.3 |
| Lookups for each value of a shard whose leader was killed | 1.8 to 1.9 | 2.1 to 2.2 |

Two comparisons misled us at first. Real owners sent 30 frames in all, against the synthetic ones' 12 to 21, but half of those are renewals and confirmations, which
go by the clock and not by the request. And they sent only 41 lookups, because a host of 12 holds a sixth of all blocks. One of 600 does not, so the
table counts a local hit as a probe and a read.

## The baseline's figures

Three runs of `bench/main_job.py`, whose later additions to `bench/` were laid over the baseline, on a VM with 32 Zen 3 cores and loopback.
No answer was wrong. In the third run the VM's host stole 5 to 67 s from the replays marked *; from the others it stole under 2 s.

| Case | Store | Restore p99, ms | Save p50, ms | Save p99, ms | Hits, of an ideal LRU's | GB a core-second |
|---|---|---|---|---|---|---|
| `chat` | poolkv, with copies | 12.3, 14.1, 11.4 | 6.3, 7.1, 6.4 | 21, 23, 19 | 0.995, 0.995, 0.994 | 0.64, 0.60, 0.63 |
| | memcached | 16.6, 17.8, 593* | 1.6, 1.7, 2.0 | 11, 11, 362 | 0.990, 0.988, 0.975 | 0.95, 0.86, 0.73 |
| `agents-fast` | poolkv | 67.9, 80.5, 157* | 24, 29, 99 | 209, 223, 724 | 0.906, 0.904, 0.798 | 0.32, 0.30, 0.24 |
| | memcached | 31.8, 34.7, 36.8* | 3.8, 4.0, 5.8 | 47, 49, 54 | 0.898, 0.910, 0.890 | 0.61, 0.59, 0.57 |
| `conversations` | poolkv | 18.8, 18.5, 23.4* | 21, 22, 27 | 125, 131, 162 | 1.059, 1.065, 1.060 | 0.106, 0.102, 0.095 |
| | memcached | 28.0, 30.2, 26.5 | 9.2, 9.6, 9.5 | 77, 82, 81 | 0.979, 0.997, 0.958 | 0.198, 0.187, 0.191 |
| `conversations-fast` | poolkv | 8.2, 9.6, 10.2* | 16, 17, 17 | 60, 65, 69 | 1.156, 1.162, 1.119 | 0.091, 0.082, 0.076 |
| | memcached | 6.7, 7.6, 7.6 | 2.5, 2.8, 2.9 | 19, 20, 20 | 1.052, 1.045, 1.054 | 0.169, 0.161, 0.160 |

| Cold and remote | p50, µs | Times a bare TCP copy's | p99, µs |
|---|---|---|---|
| 256 KiB as a view | 374, 439, 493 | 3.8, 4.1, 4.3 | 641, 1,225, 879 |
| into a buffer | 486, 433, 499 | 4.6, 4.4, 4.4 | 838, 690, 907 |
| into a buffer, after a `match` | 386, 427, 509 | 3.9, 3.9, 4.4 | 805, 633, 850 |
| 1 MiB into a buffer | 842, 768, 883 | 2.7, 2.9, 3.2 | 1,241, 1,026, 1,225 |
| 32 × 1 MiB as views | 2,859, 2,925, 3,301 | 1.26, 1.24, 1.36 | 3,645, 4,243, 4,362 |
| into buffers | 4,604, 4,833, 4,768 | 1.82, 1.88, 1.99 | 5,769, 6,177, 6,205 |
| into buffers, after a `match` | 4,637, 4,342, 4,735 | 1.82, 1.82, 1.96 | 6,141, 5,685, 6,046 |

The roofline, by `limits`: one thread copies cold memory at 9.9 to 11.4 GB/s, or at 14.1 to 17.1 past the cache, and takes its CRC32C at 19.3 to 20.0.
TCP moves 256 KiB in 141 to 145 µs on one stream, and 32 MiB in 2.7 to 3.1 ms on four. A wake-up after idling takes 35 to 51 µs, and a polled TLS round trip 19.

memcached's knees, from one `sweep` each, are at load 11.8 on `chat` (it fell behind at 14), and with blocks of 1 MiB at 25.4 on the agents (30) and 169 on
the conversations (200). `chat` has its own block sizes. The cases that end in `-knee` run at 70% of these. The last knee is generous: memcached's p99 there was 879 ms.

Not measured at the baseline: the cases `agents`, `*-knee`, `full-rate`, `prefix`, `python`, `local`, `fanout`, `flood` and `control`.

## Beside all three peers

The same baseline on another such VM, in turns with the peers. Valkey ran only in the third round. [The main job](main-job.md) has what was gained since.

| Case | Store | Restore p99, ms | Save p50, ms | Save p99, ms | Hits, of an ideal LRU's | GB a core-second | Stolen, s |
|---|---|---|---|---|---|---|---|
| `chat` | baseline | 13.1, 11.8, 11.5 | 6.8, 6.4, 6.0 | 21.2, 19.7, 18.4 | 0.994, 0.993, 0.992 | 0.613, 0.640, 0.665 | 1.5, 0.1, 0.1 |
| | memcached | 17.1, 15.7, 15.4 | 1.7, 1.5, 1.5 | 11.2, 10.5, 10.3 | 0.991, 0.988, 0.987 | 0.897, 0.984, 0.986 | 0.5, 0.0, 0.0 |
| | Mooncake | 234, 74.2, 73.1 | 21.8, 10.6, 11.1 | 220, 61.2, 66.5 | 0.911, 0.952, 0.947 | 0.193, 0.277, 0.267 | 18.6, 0.2, 1.2 |
| | Valkey | 24.1 | 3.4 | 22.0 | 0.989 | 0.406 | 0.1 |
| `agents-fast` | baseline | 82.6, 71.6, 75.2 | 28.0, 25.5, 26.7 | 217, 162, 166 | 0.915, 0.901, 0.908 | 0.309, 0.322, 0.320 | 3.5, 0.3, 0.4 |
| | memcached | 32.3, 32.3, 29.8 | 4.2, 3.7, 3.7 | 47.6, 45.7, 43.1 | 0.899, 0.895, 0.890 | 0.588, 0.602, 0.629 | 0.1, 0.0, 0.0 |
| | Mooncake | 99.4, 83.1, 70.5 | 15.8, 14.8, 14.1 | 177, 153, 137 | 1.071, 1.060, 1.044 | 0.223, 0.234, 0.250 | 9.7, 2.0, 0.2 |
| | Valkey | 41.3 | 5.1 | 57.3 | 0.979 | 0.336 | 0.0 |
| `conversations-fast` | baseline | 10.2, 9.7, 9.4 | 17.5, 16.8, 16.7 | 65.9, 65.9, 63.6 | 1.137, 1.140, 1.154 | 0.078, 0.081, 0.083 | 2.3, 0.3, 0.2 |
| | memcached | 7.3, 7.5, 6.7 | 2.8, 2.7, 2.6 | 21.4, 20.6, 19.3 | 1.059, 1.041, 1.042 | 0.141, 0.136, 0.172 | 0.0, 0.0, 0.0 |
| | Mooncake | 43.6, 35.0, 29.8 | 14.5, 12.9, 12.4 | 85.2, 81.0, 76.8 | 1.066, 1.093, 1.085 | 0.036, 0.037, 0.038 | 1.3, 1.7, 1.6 |
| | Valkey | 9.1 | 3.5 | 21.8 | 1.009 | 0.138 | 0.0 |

No answer was wrong, and poolkv refused nothing. Mooncake refused 2% of its saves on `chat` and 7 to 12% on the traces, and failed 19 requests in its first run.
memcached refused under 0.03%.

## A benchmark that never ended

`remote` finds blocks that the reader has never seen by saving some, and deleting those that land on its host. At first `full-rate` did so between its rounds.
By then the reader's host held the fleet's oldest values, so placement sent every new block there, and each deletion kept it the favourite. Small trials had only one round, and passed.
Now all blocks are saved first, and a search that finds none ends with an error.
