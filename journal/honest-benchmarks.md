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
