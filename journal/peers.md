# Giving the peers their best

A comparison is worth only as much as the care taken over the other side. These were tried on `chat`
with 8 hosts of 1 GiB and 24 workers each, one run each, unless a line says otherwise.

## Redis and Mooncake alike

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

## Three more peers

Redis and Mooncake are not the strongest in the field. memcached has threads and sends values without
copying them, Valkey 9 has learnt both, and openYuanrong's data system is the nearest to our design.

**Every figure below is from one short run on a machine that was busy with other work**, so waits are
rough, and hits and CPU time less so. *Full size* is `chat` at load 3.5 for 12 s on the 8 hosts above,
where an ideal LRU hits 80.6%. *Small* is 4 hosts of 256 MiB at load 2, with 79.5%. *Two hosts* have
1 GiB and 24 workers each, at load 4, with 82.8%.

| Full size, with the chosen settings | p99 | Byte hits | GB per core-second |
|---|---|---|---|
| memcached | 24 ms | 79.1% | 1.12 |
| Valkey, four threads | 23 ms | 79.5% | 0.35 |
| Valkey, one thread | 51 ms | 79.3% | 0.87 |
| Redis | 49 ms | 77.8% | 0.80 |
| openYuanrong, still publishing in batches | 88 ms | 71.7% | 0.27 |
| poolkv with copies, in a quieter minute | 7.3 ms | 80.2% | 0.81 |

So memcached is the one to beat, and it moves more for each core than poolkv does. It keeps one copy
and no log, but those are the terms on which a user would compare.

### memcached 1.6.18

It shares Redis's client, with the meta commands. Its allocator decides its hits: a value is a chain
of chunks, and each size class has pages and an LRU of its own.

| | Run | Byte hits | Memory in use |
|---|---|---|---|
| Defaults: chunks of 512 KiB | two hosts | 77.4% | 83% |
| Chunks of 16 KiB, huge pages, classes that double | two hosts | 81.8% | 87% |
| **The same with 64 KiB**, which took 5% less CPU time | two hosts | 81.2% | 87% |
| 64 KiB and huge pages, with the default classes | small | 64.4% | 75% |
| The same with one plain LRU (`no_lru_maintainer`) | small | 44.7% | 75% |

Eight threads in place of the default four gave no better p99 at full size, and 0.83 GB per core-second.
Its help gives `slab_chunk_max` in kilobytes, but this version takes bytes: with `64` it starts, and
then answers no put. Check that when the version changes.

With TLS it is in [another entry](encrypted-figures.md#memcached-with-tls).

### Valkey 9.1.2

| | Run | p99 | Byte hits | GB per core-second |
|---|---|---|---|---|
| One thread, glibc's allocator as it comes | small | 18 ms | 70.1% | 0.76 |
| **With large values on its heap, on huge pages, never trimmed** | small | 19 ms | 69.7% | 0.83 |
| The same with two threads | small | 20 ms | 63.8% | 0.77 |
| Two threads and jemalloc, its usual allocator | small | 14 ms | 57.2% | 0.65 |
| Two threads and `allkeys-lfu` | small | 29 ms | 54.0% | 0.68 |
| Two threads | full size | 136 ms | 79.3% | 0.28 |
| **Four threads** | full size | 23 ms | 79.5% | 0.35 |
| **One thread** | full size | 51 ms | 79.3% | 0.87 |

We first chose two threads, to spare the cores that all hosts share, and that was the worst of the
three. I/O threads spin while they are active, so four give the better p99 and one the better CPU
figure. Neither is its best in both, so the comparison runs both. Eviction frees at once and not lazily,
and `maxmemory-clients` is set so that the clients' buffers are counted as they change. Each changed
little by itself. Redis has the second setting too.

### openYuanrong 0.8.1

Its wheel has the C++ client with headers, so no Python is involved. A worker reads latched views of
the daemon's shared memory and fills values in place, as with poolkv. The first daemon serves the
membership, which saves an etcd. It refuses keys with a slash, so the benchmark's keys lost theirs.

From its documents and flags we took: memory populated at the start, shared memory for values of any
size and not only from 500 KB, batched gets between hosts, no metadata on disk, and no log of requests.

| On 4 hosts of 1 GiB with 8 workers each, at load 2 | p50 | GB per core-second |
|---|---|---|
| Those settings, and a direct port between hosts | 12 ms | 0.19 |
| A connection for each thread (`enableExclusiveConnection`) | 6.5 ms | 0.23 |
| And no stream service, on a still busier machine | 18 ms | 0.28 |
| **And without the direct port**, beside the last | 18 ms | 0.31 |

`payload_nocopy_threshold` and jemalloc keeping its pages changed nothing. The daemons' profile is
flat: half is the kernel, mostly switching between their hundreds of threads.

**Memory.** It saves one copy, caches another wherever a value is read, and evicts from 90% down to
80%. With an R-th of the pools that would leave it little, so it has all of them. At full size it then
hits 71.7%. With `--enable_data_replication=false` it hits 79.6%, on twice the others' memory for each
copy, but every read crosses again: the p50 was 32 ms against 10, and the p99 494 against 88. We keep
its default.

**Collapses.** On both traces, some runs stalled for seconds while others beside them did not. We blamed
eviction, since the daemon allocates under a spin lock, and tried smaller batches and more eviction
threads. The cause that we could reproduce was another: two hosts that publish the same keys with `MSet`
wait for each other's locks. On a trace of nothing but such races, 13% of its puts timed out. With
`MCreate` for the batch and a `Set` for each block, none did. That costs 4% of its GB per core-second
on `chat`, and 24% on long chains, but a stall would decide its knee. With pools of 256 MiB its
allocations also ran out of memory and stalled, which we did not cure.

**Stale answers.** Two of about a dozen runs of `chat` had some, 29 and 70, and none a corrupt one.
Presumably two hosts that save one key at once can each keep their own bytes. It promises only causal
consistency, and real blocks under one key are equal, so a sweep reports these and does not fail.
