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

Not yet measured at the baseline: Valkey and Mooncake, and the cases `agents`, `*-knee`, `full-rate`, `prefix`, `python`, `local`, `fanout`, `flood` and `control`.

## A benchmark that never ended

`remote` finds blocks that the reader has never seen by saving some, and deleting those that land on its host. At first `full-rate` did so between its rounds.
By then the reader's host held the fleet's oldest values, so placement sent every new block there, and each deletion kept it the favourite. Small trials had only one round, and passed.
Now all blocks are saved first, and a search that finds none ends with an error.
