# Several drives

**The problem.** A GPU host has four to eight drives, and an owner took one. RAID 0 under it loses all copies with one
drive, and RAID 1 stores copies of copies. Disks are also where this project has lost data, so the design had to keep the
rules of durability, and add no case to them.

## What is shared, and what is not

| Option | |
|---|---|
| An owner for each drive | It splits the pool, and a worker has one owner. |
| One `Drive` that hides several | The core would still have one health and one window, so one hung drive would stall them all. |
| A tier for each drive | Eight orders of victims, eight charges and eight sets of quotas. A put would have to choose its drive before it is taken, and be charged again whenever one fails. |
| **One table, charge and order of victims; health, windows, room and label for each drive** | Chosen. |

These were argued, and only the last was built.

## How an heir knows that it has them all

| Option | |
|---|---|
| A mark for each drive, at the masters | Eight times the commands, and the root's guard and each shard's table would change. |
| The sum of the drives' counts of syncs | A drive that is ahead of its mark covers for an old copy of another. |
| Compare the list of paths | A drive at another path is the same drive, and a blank folder at the same path is not. |
| **One mark, which vouches for the newest label; that label lists the drives** | Chosen. The masters' marks, guards and `Owed` are unchanged. |

A drive that is missing is then what an unread disk was: its predecessors stay awaited until no shard owes them anything.
It needs no order to remove a drive, and no such removal can end a last copy. The cost is that there is no way to give up
the last copies of just one drive, short of a drain and `remove --force`.

Three holes were found on paper.

- **A label cannot list writes that are synced beside it.** They might not complete, and the heir would await a drive that
  is there. So the next round lists them and is marked too, and a closing repeats until every label has the others' last writes.
- **A new drive took copies before any older one listed it.** An heir without it would have finished.
- **An old copy that is used soon passes the mark that it fell short of.** So it gets a new tag.

Labels are written in rounds with one number. With a number for each sync, whichever drive had synced last would have been
the only one to reach the mark, and to take it out would have made the other seven a stand-in.

## A drive that fails while its owner runs

A record does not name a drive, so the masters could only move *all* the owner's values, as they do for a single disk.
The owner knows which they are, and already had a way to replace a row that does not read: fetch the bytes from another
holder, and only then give the row up. It now does that for each row of a lost drive. The masters get one bit, which keeps
`poolkv remove` and `poolkv wait` from counting on that owner meanwhile. At first the old row ended as the new one began, which was
[bug 1263](bugs/1263-one-row-while-a-value-moves.md). It now stays as a spare.

Those values pass through the pool, and count as used. So they push others out of memory, and it is the disk's oldest
values that pay for the lost room.

## Room

A value lies on one drive, so free pages on three may take nothing. The charge leaves each drive but one a gap as large as the
largest unwritten value, which keeps the rule that a stop can write everything without a master.

Evictions free pages on all drives alike. A slow drive uses its share slowly, so in time it has all the free pages, and
every write waits for it. So a drive behind which writes pile up is not charged for ten seconds, and the others make room
of their own.

## What is left open

- At a start, the drives that are open wait for one that hangs for as long again as they took, and two seconds. It is used
  if it opens later.
- A drive that returns unclosed after most masters have restarted asks for `poolkv reclaim-disks`, until no record needs it.
  The other drives do not wait for that.

The simulator's `--drives` found nothing. A unit test found that a write which hung on one drive was never made again on
another, since only the end of an overdue operation began a lap.

## Memory first

The aim was that a disk which serves 2% of the bytes leaves the p99 alone. First the loads were counted, on the agents' trace
with 8 owners. Of 1,719, the other holder had the block only on its disk too for 806. It had never dropped 520, and had loaded 393
before. So at best half of the loads can be spared.

Two ways were then built, in [a patch](several-drives-trial.patch), and timed in turn on 32 cores and one virtual drive: `disk-agents-in-memory@40`.

| | Restores' p99, in ms | From disk |
|---|---|---|
| No disk | 9.5, 8.9, 9.7 | |
| As it is | 16.1, 15.3, 14.8 | 2 to 3% |
| A holder declines a first direct ask that it would have to load, and the second goes to the other holder | 15.0, 13.7, 14.2 | 1% |
| A holder loads a value when it hears of a use | 16.4, 16.2, 19.3 | 2% |

**Neither has landed, and neither meets the aim.** To decline takes 4 to 10% off the p99, and the ratio goes from 1.7 to 1.5.
The rest is blocks that no holder has in memory. It also costs each of those a second round, and what that does to a long
prefix that is all on disk was not measured. To finish it takes a hint in `transfer::Route`, and a small table in `Lender` of whom it asked first.

## Memory for each copy

Heap in use, for 460,000 and 900,000 copies of 1 MiB, after as many ends and new writes. A mirror may take 150 bytes more.

| | Bytes |
|---|---|
| Before | 363, 365 |
| **Indexes that keep four bytes of an id and of a key, and not all 16** | **302, 303** |
| The aim | 32 |

What is left is the copy (184, of which its row is 128), its place among the victims (about 55), the two indexes (about 30), and
slack. To reach 32, the rows must stay on the drive. Three things stand in the way.

- `holds`, `vouch_for`, a revocation and the audit's sums all answer at once from the key, id and holders. With a
  fingerprint each would wait for a drive, which may hang. Yet a revocation must be confirmed whatever the drive does.
- A row has neither holders nor a grant, so the index would need a new format, and a write at each change of holders.
- The hash is kept in memory on purpose. It is what catches a drive that loses both a write and its row.

Key, id, hash and one run are 52 bytes by themselves. A packed copy that gave up none of this would take about 130, by reckoning.

## Against fio

`poolkv-bench disk --drives N` compares restores with `fio` over all drives. **There is no figure yet.** On the quiet machine `fio`
failed with 32 files, for a reason that is not known, and a run with 8 files on a crowded one says nothing. All drives here are
folders on one virtual drive, so neither could have shown a gain from several.

## The growth in a soak

Owners with disks had grown by 0.25 MiB a minute. The first guess was that the drive's twenty threads spread the core's
allocations over the allocator's arenas. That was wrong: with one arena an owner was 4 MiB smaller, and its heap in use grew as fast.

A profile of live allocations found it outside the disk. The server keeps weak pointers to its 512 newest links, and each
kept its link's 11 KiB, since the two had been allocated together. One owner in that soak restarts every ten seconds. It was
566 KB of 760 in the nine largest growths over 90 s, and it would have ended at 6 MiB. With the two apart, 21 links
were allocated after three and a half minutes, and not 120. No long soak has confirmed that the heap is now flat. The
disk's own part is its table, until the disk is full. Why the soak without disks was flat is not known.
