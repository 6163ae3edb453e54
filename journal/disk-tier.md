# A disk behind the pool

**The problem.** With room for 7,782 blocks, an ideal LRU hits 17% of the conversation trace and 58% of the agent trace. With nine times
the room it hits 38% and 95%. The best policy that we know of adds five points, so room is what is left to gain.
[docs/disk.md](../docs/disk.md) describes what was built, and [disk-files.md](disk-files.md) the files.

Unless it says otherwise, a figure here is one run on 8 owners with `--block-size 64KiB --pool 128MiB --disk 1GiB --store poolkv-copies`, at `--load 10`
for the agents and 30 for the conversations. All eight disks are files on one virtual drive, on a machine that was too busy for times to mean anything.

## Where a copy on disk lives in the owner

The first sketch made it a `Copy` without an extent, so that grants, revocations and audits would work unchanged. The audit is why it lost. After every
failover an owner looks up each copy that it has in that shard, within 51 seconds. With 500,000 copies on each of 600 disks, that is six million lookups a
second, or five times the user's whole rate.

But a copy on disk needs no grant. No worker can find it by its key, and a peer asks for it by the id of its value, which names those bytes for good. One that has
missed its revocation is only garbage, and when it is the oldest, its `Evict` is answered `Released`. So the disk has a table of its own, which is never audited.
Only pins are never the oldest, and the scrub looks those up.

## A log, or pages

These were argued and not both built.

| | A ring of large segments | **Pages, and a value in up to eight runs** |
|---|---|---|
| A value that is read again | is copied forward, which spends the write budget | stays where it is |
| A pin, or a shard that is failing over | stops the ring's tail | is passed over |
| A deleted value's room | waits for the tail | is free at once |
| What the drive sees | one sequential stream | runs in rising order, which get shorter as the disk ages |

Blocks are 256 KiB and more, so even a scattered write is a large one. With sizes from 256 KiB to 8 MiB and a third of the victims drawn at random, the allocator leaves 2.0% of the pages
free, of which 1.6 are its headroom, and a value lies in five runs. How much a drive's own garbage collection amplifies that was not measured.

## When a copy is written

Writing a copy only when memory is about to drop it would add the pool's size to the room. But a put would then depend on the disk keeping up at that very moment, a crash
would lose all that is in memory, and a planned stop would have a whole pool to write. Written behind the put, the disk holds eight pools and not nine, which costs under 1% of the hits.

## One copy in memory, or two

| Kept in memory once it is on disk | Agents: hits over LRU's | from disk | Conversations: hits over LRU's | from disk |
|---|---|---|---|---|
| On both holders (`74f0dcd`) | 1.000 | 31% | 0.997 | 46% |
| On the writer's host | 1.000 | 10% | 0.997 | 30% |
| **On one holder, in turns of eight puts** | 1.000 | 10% | 0.995 | 30% |

The hits are the same, since the disk decides them, but a third to two thirds of the loads go. Keeping the writer's copy would keep its local hits. It lost because placement
goes by the age of memory's victims and by the share of a pool that holds its own puts, and both would have stopped saying anything about the disks. Taking turns keeps memory in proportion to the disk
on every owner, and it needed no new message: a leader already sends a value's first reader to that holder. A second host that wants it at the same time is sent to the other, which loads it. So hot values get two copies in memory by themselves.

## A wrong guess: that a free victim is like any other

The first run had 46% of memory in saved copies, 42% of the agents' hits from disk, and restores that waited 46 ms for room at p99. `Space` stops choosing victims when enough evictions are
*on their way*, and a victim that is dropped at once never is. So whenever the free ranges had the wrong shape, it emptied half the pool. The victims are now all chosen before any is dropped: 97%, 31%, and no wait.

## The write limit

A token bucket alone would have each holder write whatever came while it had tokens. With a quarter of the budget, a sixteenth of the values would be on both disks, and hardly a whole chain. With lots, a quarter are (`disk_tier_test.cc`).

A lot is drawn for one save, and a conversation is many saves, each of no use without the earlier ones. That is the limit of this design: at a quarter of the bytes that the agents save
when everything hits, they got 0.62 of their bytes, against 0.54 with no disk and 0.95 with no limit. One lot for a whole conversation would do better, but neither holder knows which one a block belongs to.

## A restart

The masters need no timer for it. The root commits that an incarnation is awaited and, when its heir says so, that it no longer is; a silent heir is treated like any silent holder.

Reclaiming from the newest copy to the oldest would have made the newest the first victims of the writes that go on meanwhile. A copy that has not been reclaimed cannot be a victim, since it may be a pin. So recovery works from both ends.
A test then found that the first poll, which comes before the shards' leases, put every copy off for later and so shuffled their ages. Recovery now waits out a failover.
