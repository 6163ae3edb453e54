# What a review of the disk tier found

Most of these were first shown by a test in `disk_tier_test.cc`, `heirs_test.cc` or `test_disk.py`.

## Giving up did two jobs

A recovery ended at an owner's fifth start, or after an hour, so that its copies would not go unrepaired for ever. But the end of the wait also lets a value be
*lost*. When all owners crashed five times after a power cut, or the masters were away for an hour, every pin was lost from good disks. A disk of 15 TiB
takes two hours just to read. An heir is now **overdue** at those limits: its copies are repaired, and are still awaited.

| Whom to await in a crash loop | |
|---|---|
| Every run | Each shard's log carries the whole roster, which would grow with each crash of each owner. |
| The first, and the latest 31 (`fe6da37`) | A run in between may have reclaimed a pin, and is then the only one that its record names. |
| **Those, and in each shard the others that its records name** | Exact, and bounded by the records. It needs no new message. |

## Repairs outran the disk

A repaired copy is the first victim in memory, and evicting it ends the value on every holder. With a slow disk and a write limit, refilling one owner ended 194 of 256 values. Now it ends none.

Making repairs wait for the write *budget* was rejected: a fleet that always uses up its budget would never repair. They wait for the disk's speed, and are not charged. A repair is rare, and bounded by one disk's share.

## A planned stop began a drain

An owner that stops must get no new copies, so it was marked as draining, and the leaders began to move every copy that it was about to keep. In a full fleet each such move evicts another value.
The root now knows whether a leaving owner's copies are to *move*. The leaders also kept the list of owners that must go for a moment after the heir had come, and repaired into the heir itself.

Writing out was repeated until the drain's timeout on a disk that is smaller than the pool, each round pushing out the last. A stopping owner now takes no copy off its disk that is also in its memory, so it knows when there is no room.

## A timeout that hid the result

A check that took over two seconds was abandoned. A drive takes longer than that to give up on a bad sector, so such a copy was never disowned, and a recovery tried it again and again. A check
does not touch the pool, so it now keeps its result however late. That removed the recovery's retry.

Checks also gave way to loads without limit, so on a saturated disk one could starve until it was taken for a hang. The priority is gone: the core's windows already bound the checks.
Loads had no deadline in their line, so a slow disk went on reading for readers that had long gone.

## A clock that lost pins

An owner whose disk hung for 30 seconds at its start gave up all that it had not taken back. If the volumes of a whole fleet came up late, every pin was lost from sound disks: 4 of 4 on the rig.
Such an owner now merely becomes overdue, as one that takes an hour does, and giving up is gone. The price is that a value whose holders' disks all hang for good answers `Retry` until it is saved again, or an
operator acts. That is also what silent holders cost.
