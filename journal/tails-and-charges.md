# Tails and charges

## The problem

Five open bugs had two causes.

- **A row named at most six runs.** A large value then needed long gaps, so the disk cleared *stretches*, and moved small
  pins out of them. Each fix of the moves bred the next bug: [756](bugs/756-a-stop-clears-the-rows-of-pins.md),
  [820](bugs/820-a-moved-pins-pages-are-reused.md), [822](bugs/822-a-clear-amid-moves.md),
  [895](bugs/895-a-bad-read-amid-a-move.md). Four stayed open: [701](bugs/701-a-stretch-ignores-quotas.md),
  [850](bugs/850-a-pin-fits-no-gap.md), [888](bugs/888-a-stop-among-smaller-pins.md) and
  [896](bugs/896-unreadable-pins-never-move.md).
- **Room on the disk was never promised.** What a write limit had skipped needed evictions at a stop, and so masters
  ([790](bugs/790-poweroff-with-full-disks.md)).

## Tails

| Option | |
|---|---|
| Mend the moves once more | Bug 850 has layouts in which no move helps. |
| Wider rows | Any bound has such a layout, and old indexes would need converting. |
| **Further rows name the further runs** | Chosen. An old row is one without tails, so nothing is converted. |

A tail names its row's place and sequence, so it is never cleared: it lapses with the row. The first draft went by the
sequence alone, and checked each tail against the disk's size by itself. A stale tail of a deleted value then kept an
empty disk from shrinking. Now rows are joined first, and only whole ones count.

A value of *n* pages needs at most *n* rows, and a disk has as many rows as pages. So rows cannot run out if an empty
value is charged one page.

**Padding.** Nothing joins short runs any more. In a simulation with random victims, runs were 180 KiB long after 100
fillings, and still falling. With values of 256 KiB or more rounded up to 64 KiB they settled at 350 KiB after 400. That
costs a value of 260 KiB a fifth of its room, and the usual powers of two nothing. Padding is neither written nor read.
The speed of reads on an aged disk has not been measured.

### Before format 13

Release 0.3 drops a row that has tails or padding, and an owner may go back to it. So until then a value needs six gaps.

| Option | |
|---|---|
| Keep the moves for the time of an upgrade | They are the cause. |
| Write tails all the same, as a last resort | A shutdown and a boot as 0.3 would lose those values. |
| Leave what does not fit in memory | A power cut would lose a pin that 0.3 had written, and its last holder could not stop. |
| Admit every value only if six gaps hold it now | On an aged disk each large put would wait for many evictions. Not built. |
| **Refuse what fits no six gaps between the pins, and evict for the rest** | Chosen. |

A pin, and any value at a stop, has others evicted in the usual order until it fits. Any other value stays in memory,
and is offered again when the format rises. Two gaps remain, both only until the upgrade is finished. Those evictions
need masters, so a stop can wait for them. And a pin can be shut out by pins that are written after it was taken, or
may have been taken by 0.3. It then stays in memory.

## The charge

| Option | |
|---|---|
| Evict ahead by the pool's total bytes | The first draft. It counted a kept copy twice while its row was unclaimed. One test then missed 15 of 48 values, in one of two runs. It also promised nothing, since no put waited. |
| Take the very pages with the copy | Exact, but it searches the disk on each put, and under a write limit most of those pages are never written. Not built. |
| **Count each value once, by its row or else by its slot** | Chosen. A put costs a few additions, and no command. |

- **A victim is a whole value.** To drop the row of a value that is in memory frees no charge.
- **What was never written competes for eviction.** Otherwise it would fill a small disk's charge for good, and the
  disk would evict the newest values.
- **Unclaimed rows give way to any copy,** where they gave way only to pins. Otherwise the puts after a power cut would
  have only the headroom, a 64th of the disk, until the operator's order. Such a row used to go as soon as its `Evict`
  was sent, so a failover could turn the eviction into a loss. Now it stays until a lookup finds its value gone.
- **No victim is chosen while rows are being reclaimed.** The kept pool is claimed first, so the first victims to be
  known are the newest values. A test of an upgrade lost one of those to this.
- **An overcharged disk takes puts as fast as it evicts.** Under a write limit, every full disk of 0.3 is overcharged by
  most of a pool. A hard limit would stop all puts of an upgraded owner until that much was evicted.
- **A victim whose shard is away is passed over.** Its pages used to count as room on its way, which was harmless only
  while no put waited for them.
- **A value within its quota waits its turn,** while a flood's puts are undecided, its writes are under way, or a
  shard is failing over. Without that, the simulator's flood ended such a value in 10 of 52 seeds with disks. With it, 6
  of 60 still do. Each of those has a disk of at most 96 KiB behind a pool of at least 192, so the quota has no room there.

**The cost.** Under a write limit, up to one pool's worth of the disk stays blank. A disk that is smaller than its pool
bounds what its owner holds, and so how long the values live that it shares with larger ones. Quotas are checked
against the pools, so they reserve nothing on such a disk.
