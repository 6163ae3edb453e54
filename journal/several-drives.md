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
`poolkv remove` and `poolkv wait` from counting on that owner meanwhile.

Those values pass through the pool, and count as used. So they push others out of memory, and it is the disk's oldest
values that pay for the lost room.

## Room

A value lies on one drive, so free pages on three may take nothing. The charge leaves each drive but one a gap as large as the
largest unwritten value, which keeps the rule that a stop can write everything without a master.

Evictions free pages on all drives alike. A slow drive uses its share slowly, so in time it has all the free pages, and
every write waits for it. So a drive behind which writes pile up is not charged for ten seconds, and the others make room
of their own.

## What is left open

- If two drives have rows of one value, the one with the newer label wins. That row may be torn, if the power failed within a
  second of its move off a lost drive. The copy is then repaired from another holder.
- At a start, the drives that are open wait for one that hangs for as long again as they took, and two seconds. It is used
  if it opens later.
- A drive that returns unclosed after most masters have restarted asks for `poolkv reclaim-disks`, until no record needs it.
  The other drives do not wait for that.
