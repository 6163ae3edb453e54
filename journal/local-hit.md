# The local hit

## The lease table

The owner asks "does anyone hold this slot?" before it frees or moves a block. Three shapes were
weighed, and only the last was built.

- A count in the index's entry: all the readers of a hot key write one cache line, and a dead
  reader's share of the count cannot be found.
- A list of held slots for each worker: it has a capacity, threads must find a free cell, and the
  owner must scan every list.
- **A word for each slot, for each worker.** A lease is one atomic add, the owner's question is one
  load a worker, and a dead worker's table is simply dropped. Slots are reused low first, so a table's
  pages are few: with the index, 31 MiB for a full 64 GB pool and 24 workers.

The word counts claims and views apart. With one count, 5,000 threads on one prefix would be charged
to the budget 5,000 times, or else a failed attempt could pass for a slot's first view.

The index is chains through the slots' own entries. Open addressing would have needed 16 million
entries for a 64 GB pool, all backed, and either tombstones or moves under its readers.

## What a hit costs

`poolkv-bench local` runs 24 readers, which verify every byte between two hits, beside a writer that
overwrites their keys and forces evictions. At 7dfc137 on a quiet machine with 32 cores, in µs, the
range of three runs:

| Block | One hot key, p50 | p99 | Uneven keys, p50 | p99 |
|---|---|---|---|---|
| 4 KiB | 0.22–0.23 | 0.29–0.31 | 0.23–0.26 | 0.39–0.46 |
| 256 KiB | 0.28–0.29 | 0.55–0.58 | 1.2–1.3 | 4.8–5.5 |
| 1 MiB | 0.49–0.50 | 0.98–1.05 | 2.4–3.1 | 8.0–10.1 |
| 8 MiB | 0.92–1.06 | 2.0–2.2 | 8.4–9.2 | 31–39 |

A Unix socket's round trip there was 17–19 at p50 and 106–148 at p99.

We had counted atomic instructions, and expected the block's size not to matter. It does: reading
8 MiB empties the caches, and 24 such readers saturate the memory bus at 120 GB/s, where each miss is
slow. Going by its source, a hit touched some ten pages of code and as many of data, in turn.

262450a puts the whole hit in one function, keeps the attachment's fields together, drops a shared
pointer and a second reference count from each view, and prefetches. Alternating on a busy machine with
14 readers, p50 in µs, three runs:

| | Before | After |
|---|---|---|
| 4 KiB, uneven | 0.30, 0.33, 0.33 | 0.26, 0.26, 0.23 |
| 1 MiB, uneven | 0.78, 1.02, 0.86 | 0.79, 0.77, 0.79 |
| 8 MiB, uneven | 2.7, 2.5, 2.3 | 1.8, 2.0, 2.0 |
| 8 MiB, uneven, p99 | 14.6, 12.5, 13.2 | 10.6, 13.0, 11.1 |

What is left is a chain of misses that each need the one before: the connection, the attachment, the
bucket, the entry and the lease's word, each on a small page of its own, and libsodium's code for the
digest.

A profile agreed: about a quarter of a hit is the digest's cold code, and a quarter the
bucket and the entry. f191132 prefetches that code and everything whose address does not depend on the
key, and calls the library without a stub. With 8 MiB on uneven keys, alternating on the quiet machine:

| | Before | After |
|---|---|---|
| p50 | 7.8, 7.2, 7.2 | 6.9, 6.7, 6.1 |
| p99 | 21.1, 17.2, 18.1 | 16.6, 17.3, 18.9 |

That is little. With every line flushed by hand before each hit, on an idle memory bus, it took the p99
from 3.3–4.0 to 2.7–3.1, so we kept it. Prefetching the hit's own code as well gained nothing. Those
flushed hits take 2 µs at p50: the other 4 or 5 are the bus, which the 24 readers saturate. The bucket
and the entry are still two misses in turn. Huge pages for the index are untried.

## At a real host's rate

Readers that never rest hid another cost. With `--rate 2000`, 24 readers on 16 cores of the busy
machine sleep between hits, and each makes only some 170 in a run. Their p99 was page faults, in an
index and a lease table that they had not touched yet. Since c1c8995 a worker maps both as it attaches.
The p99 in µs, alternating, three runs:

| | Before | After |
|---|---|---|
| 4 KiB, one hot key | 13.8, 13.0, 12.1 | 25.7, 9.4, 7.0 |
| 1 MiB, uneven | 36.2, 21.8, 20.7 | 10.5, 10.8, 9.5 |
| 8 MiB, uneven | 37.0, 27.5, 24.6 | 10.7, 10.5, 11.9 |

The p50 is 1.7 to 4.7 in all of them: a process that has just woken is cold whatever it read before.

## Bugs found after it had landed

- **A stale read from a shifted clock.** The serving lease's deadline is an absolute time, which the
  worker compares with its own `CLOCK_BOOTTIME`. The independent check ran a worker in a time
  namespace 3 s behind, stopped its owner and overwrote the key elsewhere: the worker read the old
  value. The model has one clock, and could not see it. `connect` now refuses any offset but the
  owner's (c1e7f0a).
- **Garbage in one lease table held the whole pool.** Every slot seemed leased, so nothing could be
  evicted. Guard words at the table's ends now tell garbage from leases. At first only the gateway's
  survey looked at them, twice a second, and the test caught a put refused in between; now the owner's
  question itself does (c1e7f0a). A worker that forges plausible leases can still hold memory until it
  is killed, and `poolkv status` names it.
