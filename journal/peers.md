# Giving Redis and Mooncake their best

A comparison is worth only as much as the care taken over the other side. These were tried on `chat`
with 8 hosts of 1 GiB and 24 workers each, one run each, unless a line says otherwise.

## Both

**Congestion control.** The test machines default to BBR, which is slow on loopback. poolkv chooses
for itself and the peers cannot, so the comparisons run in a network namespace that defaults to reno.
For Redis at load 4 that took the p99 from 34 to 30 ms, and GB per core-second from 0.58 to 0.66.
The runs at loads 6 and 10 below were made before that, under BBR.

**Buffers.** Both copy into the worker's memory. At first a worker touched only one buffer ahead,
and page faults on the others were about a tenth of Redis's CPU time. Now two are, on huge pages.

**Prefixes.** Neither has a call for the longest prefix, so the worker asks which blocks exist and
then gets those before the first gap, each step as one batch.

## Redis 7.0

The first run hit 7.6% where an ideal LRU hits 78% (4 hosts of 256 MiB). Redis counts its clients'
buffers against `maxmemory`, and with values of megabytes they crowded out the data. The benchmark
now raises the limit by their size ten times a second. Redis still pays for its allocator's size
classes: a block of exactly 1 MiB and its header do not fit the class of 1 MiB.

The client is our own, which receives straight into the worker's buffer. hiredis would add two copies.

| At load 4 | p99 | GB per core-second |
|---|---|---|
| **Defaults, without persistence, `allkeys-lru`** | 30 ms | 0.66 |
| `hz 50` | 45 ms | 0.53 |
| jemalloc keeping its pages, on huge pages | 211 ms | 0.46 |

Those three shared their machine, so the differences may be noise, but none showed a gain. At load
10, past its knee, two I/O threads lowered the p99 from 5.7 to 1.8 s and doubled the servers' CPU
time. It kept up with neither, and they are off. `--server-flags` passes any of these.

## Mooncake Store 0.3.13

The wheel has its client only as a Python module. Each worker embeds an interpreter and makes one
call for each batch, as the engines do. Values never pass through Python.

| At load 6 | p99 | GB per core-second |
|---|---|---|
| A client in each worker, and a process on each host that holds the memory | 119 ms | 0.22 |
| **The same, with `MC_TCP_SLICE_SIZE` at 1 MiB** | 97 ms | 0.23 |
| Dummy clients that forward to the host's process, which has 32 threads (d14774b) | 11.5 s | 0.03 |

Most of its CPU time is in the workers, whose calls stay on a core while they wait for a transfer.
That also sets its knee: once more calls wait than there are cores, they starve the transfers.

A block that was read cannot be evicted for the length of its lease, 10 s by default, which is
longer than these pools take to turn over. The benchmark sets 1 s, and eviction from 95% in steps of
2%, to use as much of the memory as it can. Mooncake then refuses 1 to 2% of puts on `chat`.
