# The main job's earlier figures

These are from before [the benchmarks were mended](honest-benchmarks.md), so they flatter poolkv. [The main job](main-job.md) has the later ones.
`baseline` here is [the first working commit](baseline.md).

| At a86413b and 70% of the better peer's knee, medians of three | poolkv | Redis | Mooncake | Our aim |
|---|---|---|---|---|
| `chat`: p99 of a restore, ms | 5.6 | 32.7 | 45.5 | half of theirs: met |
| `chat`: GB per core-second | 0.88 | 0.67 | 0.28 | 1.5 times: **missed**, 1.3 times Redis |
| `chat`: the knee | 19 | 5.0 | 2.5 | |
| A production trace: p99, ms | 13.9 | 24.6 | 4,140 | half: **missed**, 0.57 of Redis |
| The trace: GB per core-second | 0.14 | 0.08 | 0.01 | 1.5 times: met |
| The trace: the knee | 269 | 116 | 59 | |

poolkv had the most hits in both. Redis keeps one copy and has no consensus. Since `baseline`, on
`chat`, the p99 has fallen by a quarter and each core serves 1.7 times the bytes.

Everything ran on loopback, on virtual machines with 32 AMD EPYC cores: 3 masters, 8 owners with 24
workers each, R = 2. About half of poolkv's hits were local. On 600 hosts almost none would be. These
machines' speed moves by 15% from one minute to the next, so compare only within a table. Where a cell
has three figures they are three runs, in their order, and the stores or commits took turns.

The commands ran in a network namespace without BBR, [for the peers' sake](peers.md):

```
unshare -n sh -c 'ip link set lo up; sysctl -w net.ipv4.tcp_congestion_control=reno; COMMAND'
```

## Chat

At a86413b. An ideal LRU hits 80%.

```
poolkv-bench sweep --workload chat --owners 8 --pool 1GiB --workers 24 --duration 12 \
    --stores redis,mooncake,poolkv --python VENV/bin/python --load 3 --step 1.4 --refinements 1
```

At load 3.5, which is 70% of Redis's knee:

| Store | p50, ms | p99, ms | Byte hits, % | GB/s | GB per core-second |
|---|---|---|---|---|---|
| poolkv | 1.4, 1.4, 1.4 | 5.6, 5.4, 5.6 | 80.2, 80.4, 80.4 | 2.6 | 0.86, 0.88, 0.88 |
| Redis | 6.7, 7.3, 6.8 | 33.9, 31.7, 32.7 | 75.8, 76.3, 76.9 | 2.5 | 0.68, 0.67, 0.67 |
| Mooncake | 10.1, 9.7, 9.8 | 45.0, 45.5, 53.9 | 79.2, 79.0, 79.2 | 2.6 | 0.27, 0.28, 0.28 |

Mooncake refused 0.9 to 1% of its puts, and the others none. What keeps poolkv from 1.5 times Redis is
the cost of waking threads, and the masters alone take over a fifth of the time: see
[wake-ups](wake-ups.md). That weighs less as the load rises. At 4.2 the ratio was 1.46, in one run each.

![p99 against load on chat](images/p99-chat.svg)

One run each. A row in italics did not keep up.

| Store | Load | p50, ms | p99, ms | Byte hits | GB/s | GB per core-second |
|---|---|---|---|---|---|---|
| poolkv | 3 | 1.3 | 5.2 | 79.6% | 2.1 | 0.82 |
| poolkv | 4.2 | 1.4 | 5.9 | 79.5% | 3.1 | 0.89 |
| poolkv | 5.9 | 1.6 | 6.3 | 79.0% | 4.8 | 0.99 |
| poolkv | 8.2 | 1.9 | 8.5 | 78.6% | 7.1 | 0.99 |
| poolkv | 11.5 | 2.2 | 10.2 | 77.6% | 10.0 | 0.96 |
| poolkv | 16.1 | 3.6 | 25.4 | 76.0% | 13.7 | 0.77 |
| poolkv | 19.1 | 8.4 | 60.9 | 68.0% | 14.6 | 0.65 |
| *poolkv* | 22.6 | 301 | 2,160 | 39.1% | 8.4 | 0.33 |
| Redis | 3 | 7.1 | 30.9 | 77.4% | 2.1 | 0.63 |
| Redis | 4.2 | 8.1 | 36.3 | 74.0% | 2.9 | 0.61 |
| Redis | 5 | 11.8 | 50.2 | 70.1% | 3.4 | 0.55 |
| *Redis* | 5.9 | 24.4 | 362 | 55.5% | 3.2 | 0.31 |
| Mooncake | 2.1 | 8.3 | 49.2 | 77.3% | 1.3 | 0.24 |
| Mooncake | 2.5 | 8.6 | 52.3 | 78.3% | 1.7 | 0.25 |
| *Mooncake* | 3 | 1,030 | 5,650 | 36.8% | 0.8 | 0.03 |

poolkv's hits stay at 95% of the ideal LRU's only up to about load 16, so its p99 counts no further.
The peers' knees are rough, as other tenants held up cores during this sweep. Redis has kept up with 5.9
on a quieter machine. Mooncake failed at 3 and then kept up with 3.5 three times, and once with 6.

## A production trace

The first 3,000 requests of `conversation_trace.jsonl`, from Mooncake's FAST '25 release, at 1 MiB a
block, at a86413b. An ideal LRU hits 17.6%, so most of the work is saving.

```
poolkv-bench sweep --trace conversation_trace.jsonl --requests 3000 --owners 8 --pool 2GiB --workers 24 \
    --stores redis,mooncake,poolkv --python VENV/bin/python --load 50 --step 1.4 --refinements 1
```

At load 81, which is 70% of Redis's knee and beyond Mooncake's:

| Store | p50, ms | p99, ms | Byte hits, % | GB/s | GB per core-second |
|---|---|---|---|---|---|
| poolkv | 1.2, 1.2, 1.2 | 13.9, 14.3, 13.3 | 17.7, 17.9, 18.1 | 1.2 | 0.14, 0.14, 0.14 |
| Redis | 5.7, 5.3, 5.7 | 24.6, 32.7, 23.5 | 7.3, 7.9, 7.9 | 0.5 | 0.08, 0.08, 0.08 |
| *Mooncake* | 239, 223, 219 | 4,140, 3,380, 4,480 | 6.4, 6.5, 7.0 | 0.4 | 0.01, 0.01, 0.01 |

poolkv's p99 is set by its longest prefixes, of up to 200 MiB or so, and Redis, with under half the hits, has far fewer
bytes to restore.

![p99 against load on the trace](images/p99-trace.svg)

| Store | Load | p50, ms | p99, ms | Byte hits | GB per core-second |
|---|---|---|---|---|---|
| poolkv | 50 | 1.2 | 14.5 | 18.3% | 0.15 |
| poolkv | 70 | 1.1 | 13.4 | 18.1% | 0.14 |
| poolkv | 98 | 1.2 | 14.5 | 18.0% | 0.14 |
| poolkv | 137 | 1.4 | 15.2 | 17.3% | 0.13 |
| poolkv | 192 | 3.0 | 28.4 | 17.9% | 0.13 |
| poolkv | 269 | 16 | 975 | 13.3% | 0.08 |
| *poolkv* | 318 | 22 | 1,490 | 11.7% | 0.07 |
| Redis | 50 | 5.7 | 32.2 | 10.2% | 0.08 |
| Redis | 70 | 5.3 | 28.8 | 9.9% | 0.11 |
| Redis | 98 | 9.5 | 81.5 | 7.4% | 0.06 |
| Redis | 116 | 286 | 1,040 | 5.7% | 0.03 |
| *Redis* | 137 | 2,160 | 5,490 | 4.6% | 0.01 |
| Mooncake | 50 | 11.4 | 70.5 | 18.2% | 0.05 |
| Mooncake | 59 | 12.8 | 127 | 18.9% | 0.04 |
| *Mooncake* | 70 | 114 | 2,310 | 9.8% | 0.02 |

The runs at the highest loads last only a few seconds, which flatters every store's knee. poolkv's hits
meet the gate up to load 192.

## Beside the baseline

`poolkv-bench replay` with the flags above, each commit with its own build of the benchmark, on a quiet
machine:

| | Commit | p50, ms | p99, ms | Byte hits, % | GB per core-second |
|---|---|---|---|---|---|
| `chat`, load 10, 14 s | `baseline` | 2.11, 2.22, 2.05 | 11.9, 11.8, 11.1 | 75.2, 75.0, 75.3 | 0.60, 0.57, 0.61 |
| | 4c605d1 | 1.93, 1.99, 1.86 | 8.7, 8.8, 9.0 | 78.1, 78.0, 77.9 | 1.03, 0.98, 1.03 |
| The trace, load 81 | `baseline` | 1.00, 1.06, 1.03 | 14.9, 15.0, 14.0 | 15.7, 15.6, 15.5 | 0.09, 0.09, 0.09 |
| | 4c605d1 | 1.10, 1.14, 0.99 | 13.1, 14.9, 13.3 | 18.2, 18.3, 17.9 | 0.15, 0.14, 0.15 |

On the trace the waits have hardly moved, while a sixth more bytes are restored.

## Into buffers

`poolkv-bench remote --only overlap` times `restore_into` of 32 remote blocks of 1 MiB beside its two halves. In three runs on a
quiet VM with 32 AMD Zen 3 cores, at p50 and in ms:

| Fetch alone | Copy alone | `restore_into` | Over the slower (goal: 1.2) | A stream's first block | Its last |
|---|---|---|---|---|---|
| 2.9–3.1 | 2.1–2.5 | 4.8–5.0 | 1.56–1.65 | 1.7–1.9 | 3.2–3.4 |

So **that goal is missed**. [The journal](streaming-restores.md#the-copy) says why, and has a newer
machine on which it comes close.
