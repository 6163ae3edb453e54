# A master's table in 55 bytes a key

## The problem

Disks bring a fleet 200 million keys and more, and each master keeps them all. A key took 115 bytes: a record of 72, a
tag of 2, ghosts of 12, free slots, and what `malloc` wasted. A put and its eviction cost a follower 2.7 µs. A trial's bare
table of runs took 47 to 54 bytes and 0.16 µs, and [the plan](shape-of-the-record.md) was to build that.

Two things cannot change while a replica of 0.3 may apply the same log. Pages split by the count of their records, and
`Sweep` names a page. A page's ghosts decide a record's `last_use`. So pages and ghosts stay, and 12 of the 55 bytes are spoken for.

## The options

Only the first and the last were built. The others' figures are reckoned, with the ghosts.

| Option | Bytes a key | |
|---|---|---|
| The trial's table: an index of keys, and runs with a mask | 78 in a master | Its bare figures had no ghosts, sizes, last uses or snapshots, and it evicted only whole runs. |
| That table in full | 52 in whole runs of 8; about 95 for plain keys | A half-dead run must be compacted while link threads read it, though its keys lie in many stripes. A plain key pays another cache miss. |
| Pages of short rows, each pointing to what its run shares | 52; about 90 | No compaction, but a count for each run, and the same miss. |
| Dictionaries of owners and sizes | 57 | Sizes need not be few, so it needs a second form of row. |
| **Rows that keep only the bits in which their page's records differ** | 51 to 56, for any keys | Chosen |

**Wrong guess: that only a run could share a record's 48 bytes beside its key and CRCs.** They are nearly all zeros. An
incarnation needs 13 bits of 32, a size 6, and two of four holders none. Packed they are 14 bytes, and the page's own bits
take 2 off the key. So the table knows nothing of runs. A repair, a pin or a half-dead run costs it nothing, and no replica
has a grouping to keep in step. The price is that an eviction's command carries its keys.

A layout is each page's own, so an odd record widens only that page, and only for 4,096 puts. With every field at its widest
a row has 64 bytes with its tag, which is still less than before.

## The figures

`poolkv-bench table` applies puts and evictions to 48 shards as a follower does, 16 of each in a pass. Its fleet is an old
one: 600 owners with incarnations up to 4,800, sequences of 30 bits, 32 sizes, and a quarter of the keys coming back.

| 17 million keys; bytes a key, by the process's resident memory | Before | Now |
|---|---|---|
| Just filled | 99.7 | 51.1 |
| After two turnovers | 101.2 | 55.8 |
| Restored from its snapshots | 100.7 | 53.3 |
| Those snapshots | 77.4 | 49.5 |

Plain keys take the same: 56.1 bytes with 1.5 million. The times below are from one core of an EPYC that other work filled
three times over, so they are only hints. None was taken on a quiet machine.

| 1.4 million keys in 4 shards; three runs in turn, µs | Before | Now |
|---|---|---|
| A put and its eviction, in runs of 8 | 2.71, 2.01, 2.82 | 1.14, 1.28, 1.09 |
| The same with plain keys | 2.18, 2.38, 1.84 | 1.13, 1.41, 1.15 |
| A lookup | 0.25 to 0.52 | 0.14 to 0.19 |

Larger tables gain less there. With 17 million keys, in one run beside each other and a build, the old took 3.7 µs and the new 3.5.

### 200 million keys

This is one run of `poolkv-bench table --keys 200000000 --turnovers 0.05`. Every key was checked before and after the restart, and none was wrong.

| | |
|---|---|
| Memory | 10.3 GB, or 51.4 bytes a key. Few keys had come back yet, which adds about 4. |
| Snapshots | 9.0 GB, written in 11 s, and not synced. The longest freeze of a shard took 4.7 ms. |
| Restoring them on one thread | 27 s |
| A put while it grew; with its eviction | 2.7 µs; 3.5 µs |
| A pass while it grew | 0.19 ms at p999. The longest of 12 million took 52 ms, and we did not find out why. |

**No daemon has yet held that many.** [The command for that](../bench/control/README.md) has run with 2 million keys. Its master
came back from a SIGKILL in 1.7 s with every key. The manual's 130 bytes of disk are the earlier 200, scaled by the snapshots' size.

## What each step gained

These ran on a crowded machine, so they are only hints.

- **Pages have a heap of their own.** The master asked `malloc` for huge pages, and we believed that it had them. A real one
  had 12 MB of them in 604. glibc 2.36 grows each thread's arena in steps too small for one. And since an arena is a thread's,
  what the consensus thread restored and a writer replaced would be paid for twice, which we reckoned and did not measure. The
  heap's gaps are about 2.5 bytes a key, the same after 12 turnovers as after two. It was not timed apart from the packing.
- **Tombstones are a ring with hash chains**, as in deflate's window, and no longer 1,024 hash tables that had to be swept.
  With the packing and the heap, a put and its eviction went from 2.8 to 1.9 µs at 17 million keys, in one run each.

With the table in the cache, packed rows cost no more than plain ones: 0.86 µs against 0.83. So much of the cost had never been memory.

| Then, on small tables; two to six runs each | Time |
|---|---|
| No search for doubled holders while no two owners share a machine, and a second prefetch for tombstones | Not timed alone |
| Prefetching a pass's commands together, so that an eviction unpacks its record once less and a run's accounts are fetched once | 18% less |
| Comparing 32 tags at once, and not 8 | 4% less, which is within the noise |
| A search of the roster that does not branch | 10% less |
| A snapshot's reader prefetches the next page | 15 to 40% off a snapshot |

## What is left

**The aim of 0.16 µs is missed.** Each block is still a command of its own, with its write's account, three checks of fences, a
fingerprint for its holders' sums, a ghost and a tombstone. No part is above a tenth of the profile. To share those within a
run would take a second way to apply a put.

Mirrors keep [their own table](mirror-tables.md), of 72 bytes a key. These rows would take about 42. That was not tried. Owners
count their tables against an allowance and free them in steps, and this heap returns only whole slabs of 32 MiB.

## Older formats

A snapshot of format 13 holds the pages as they lie in memory. Before `poolkv upgrade finish` a shard writes plain records.
With a million keys after two turnovers, those snapshots had the same CRC as the old table's.
