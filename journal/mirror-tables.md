# A mirror's tables

**The problem.** At 600 hosts a mirror keeps 350,000 to 1.5 million records of one shard, and takes 12,500 changes a
second. In a small fleet an owner mirrors dozens of shards. The first trial kept them in a `flat_hash_map` under the
core's lock, and sent or dropped a table in one piece.

Figures are a thread's CPU time, for 1.5 million random keys in pages of 512, on a virtual machine that other work
filled. They are from three runs of a scratch program, built with `-O2`.

| Option | Bytes a record | The slowest page | |
|---|---|---|---|
| `flat_hash_map<Digest, Record>` | 124 | 119 to 147 ms | It rehashes all at once. The trial's entries had 32 bytes more. |
| 256 such maps | the same | | Not built. It would cure only the stall. |
| The masters' `RecordTable` | about 115 | | Not tried. It has ghosts, stripes and snapshots, and owners share no code with masters. |
| **Dense entries of 64 bytes, chained from buckets that grow by linear hashing** | 72 | 0.6 ms | A mean page takes 0.26 ms, and the whole table 0.75 to 0.8 s. |

An entry leaves out what no answer has (`pinned` and `last_use`), and so fits a cache line with its link. The last entry
fills a hole, so a table that shrinks frees its chunks of 64 KiB. A dropped table is freed by 2 MiB every 25 ms.
Mirrors sweep nothing: the leader feeds its own sweep of cleared records.

**One lock for all tables, and not the core's.** At first pages were applied under it, and so held up questions about
other shards for 0.3 ms each. A table is now loaded aside, and handed over when it is whole. That also leaves no way to
answer from half a table.

**A mistake.** A key first took 480 to 500 ns, with nearly all of it in `find`. GCC had dropped the calls to two functions
that only prefetched, as having no effect. They now return the address. With a third step for the second entry of a
chain, a key takes 140 to 230 ns, with decoding, encoding and its use. In a table that fits the cache it takes 93.
Huge pages might close that gap. They were not tried, since a fault may have to compact memory first.

**The lease that counts for fences.** The trial abstained whenever its latest lease named a roster that it had yet to
hear of. So each owner that joined or fell silent would have sent every read to the masters for up to 200 ms. An earlier
lease serves as well while it runs, since no fence that it lacks can hold before its end.

## Memory

An owner asks at its start for all that it can come to need, so the tables have an allowance.

| Option | |
|---|---|
| None | A small owner in a large fleet could be killed for a table that another host had room for. |
| 32 MiB and at most 160 more, to keep the chart's least limit | Built first. A test of the smallest values failed: a slot's cost had gone from 883 bytes to 983. |
| **32 MiB and a 144th of the pool, what empty slots leave, and 150 bytes for each row of a disk** | 487 MiB for a pool of 64 GiB, and 1.1 GiB more if its blocks are of 256 KiB. |

Beyond it an owner drops tables, and its renewals decline all shards for ten minutes.
