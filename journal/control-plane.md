# Carrying 600 owners

All figures are from `poolkv-bench control`. They are from before masters had [threads](master-threads.md), and
[many-masters.md](many-masters.md) has the last ones of that time.

## The table of records

Nothing may touch a whole shard in one step, and a replica of a record may cost 160 bytes. An open
hash table fails both: it rehashes at once, and just after growing it is under half full.

So a shard is a linear hash of pages of about 128 records, each a dense vector with a vector of
16-bit tags beside it. Growth splits one page. A snapshot copies the pointers to the pages, and a
page is copied when it is next changed. Repair walks a few pages at a time. Each page also remembers
evicted keys. At 70 million keys a master takes 115 to 131 bytes for each replica, everything included.

## Wrong guess: that Raft would be the cost

The first profile of a saturated master put the Go core at about 5%, and the scan of a page's tags at
21%. The scan was not slow. It was waiting for memory: page, tags and record are three misses in a row.

Three changes went in together (36317fa):

- Lookups are queued, and served 16 at a time, prefetching each step for all 16 before the next.
  Log entries are applied in the same way.
- The queue is served in turns, and renewals are answered ahead of it. A full queue answers `Busy`.
- A leader keeps only a small window of unapplied proposals.

150 owners at 1.5 times the load on 3 masters, which is beyond their knee; three runs each,
alternating on a quiet machine:

| | Lookups a second | Lookup p99 | Leases lost in 5 s | Puts a second |
|---|---|---|---|---|
| before (c41d2c1) | 277k, 348k, 328k | 5.2, 2.4, 2.9 s | 14,590, 9,229, 12,394 | 107k, 97k, 106k |
| after | 446k, 450k, 349k | 0.10, 0.12, 1.26 s | 0, 32, 4,650 | 93k, 77k, 98k |

The window was a mistake at 32 KiB: when rounds are long, it starves puts. It is 128 KiB now. Looking
owners up in trees was another tenth of the profile, and they are hashed now (3662826).

## Frames are the cost

With those gone, about a third of a master's time is in system calls. A restore of 16 blocks asks
almost every master, so the frames for each lookup grow with the masters:

| Masters | Frames to the masters for each lookup |
|---|---|
| 3 | 0.48 |
| 12 | 0.94 |
| 48 | 1.48 |

Whatever nobody waits for now rides with other traffic: touches, grants given up, revocations of
evicted values, confirmations, and the news to a put's other holder.

On one 32-core machine the full load does not fit, since the synthetic owners need 16 cores
themselves: 12 masters served all 1.2 million lookups, but only 106,000 puts a second with TLS and
202,000 without, with the 32 KiB window.

At its share of the full load a master of 48 reads 18,000 to 22,000 frames a second and writes a quarter
more. Half of its time is then in the kernel and a sixth in OpenSSL, nearly all of it for each frame and not
for each byte. Finding a link in trees and chained tables was 5% more, and they are flat now (c880160). With
that and a lighter root, three overloaded masters served 461k, 452k and 425k lookups a second against 422k,
403k and 427k, in alternating runs. A thread for the sockets would be much like more masters, since a lookup
already has a frame nearly to itself. Six masters of eight threads each would need a third of the frames, but
our test machines could not carry one such master's packets, so neither was built.

What we would try next is to shard by a chain's first key, so that a restore asks one master. It
needs the caller to name the chain at every get, and puts a hot prompt's whole tree on one shard.

## Wrong guess: long pauses

Lookups took 40 to 80 ms at p99 at loads that looked moderate, so we looked for pauses: snapshots, a
growing table. Neither weighs much in a profile, and the whole distribution moves with the load, not
its tail alone. The master's thread is always busy, since it makes a round as soon as it can, and a
lookup waits for one visit to every socket. That lap grows with the owners, and without bound as the
work nears a whole core: with 200 owners the median went from 0.9 ms to 3, 7 and 11 ms as the load
rose, and the p99 stayed 3 to 5 times the median. So the cure is less work for each request, and
[fewer frames](masters-overload.md).

## Page tables

The prefetches themselves were the top of the profile, and adding more (3b74aee) only moved the time
into them: they were waiting for the page tables, which in a VM are two deep. Lookups a second that
three overloaded masters served to 400 owners, the four side by side on one machine whose host was
busy, in three runs:

| | Lookups a second | Memory |
|---|---|---|
| before | 228k, 247k, 267k | 2.1 GB |
| more prefetches | 233k, 257k, 273k | 2.2 GB |
| and jemalloc with huge pages | 269k, 288k, 321k | 2.4 GB |
| and the C library's allocator with huge pages | 302k, 329k, 335k | 2.3 GB |

The last needs no new library, but a variable at the program's start, so a master starts itself again.

## A restart

Most of a restart went into applying the log, which was kept as large as the snapshots. It is half that
now, at the price of saving snapshots twice as often. With that and huge pages, a master with 20 million
keys is ready in 5.8 s and not 13.5 s, one run each, and was not so far behind as to need 19 snapshots
besides. Reading the groups on several threads was not built: the C library would leave the records in
those threads' arenas, which the master's own thread never allocates from.

## 24 masters held elections

On separate machines, 24 masters at the full load changed leaders about 90 times in 15 s. A Raft link
was one of 650 sockets that took turns, and the control links used BBR, the kernel's default there.
Raft links now get a turn in every round, and control links use CUBIC. The next run also had 48
masters, since the machines' tunnels were saturated, so we cannot say which of the three cured it.

## A run spoiled by its own script

In the run with 2 million placements, exactly 6 of the 96 shards refused every put, before the fault
as well as after. The script had formatted the masters anew, with the same credentials, while one
master of the previous fleet still ran. Its six groups had the better logs, so the new masters took
them, roster and all, and every new incarnation counted as fenced there. The masters' count of values
was 1.3 million too high, which is those six shards' share of the previous run.

Rejoin did what it should with an empty disk, and nothing wrong was answered. But a master could not
tell another founding's log from its own. Now it can: see [origins](origins.md).
