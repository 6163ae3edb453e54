# Room for pins is promised, and counted from the records

## The problem

A pin must fit its holder's pool, or it cannot be read. After a boot the pins are only on the disk, and their room was
guessed from rows. That bred four bugs. Rows of values that were pinned later hid them
([755](bugs/755-rows-that-hide-their-pins.md)). To write those rows again went beyond the write limit
([823](bugs/823-later-pins-pass-the-write-limit.md)): 20 MiB where 4.3 were allowed. An unread disk has no rows to count
([700](bugs/700-new-pins-shut-old-pins-out.md)), and 32 of 80 old pins gave `Retry`. Rows of pins that had ended kept
puts out, so they were looked up.

Besides, nothing bounded pins but full pools. With three owners that were 62% pinned, one stop left no room for a put
([70](bugs/70-pins-stay-heaped.md)).

## The pool: ask those who know

The records say which values are pins, and whose. Each shard keeps a count for each holder, and its leader tells an heir
the sum for its predecessors (`Owed`). Nothing is committed for that. The rewrites and the lookups are gone.

- **Holders agree first.** `Store` and `Verify` say `pin`, and the holder keeps a promise of the room until it hears the
  outcome. So unpinned puts are no longer refused for the sake of pins: they are evicted when those are loaded.
- **A shard that has not spoken may owe anything,** so an heir with a disk takes no new pin until all have. We thought of
  presuming an even share for such a shard, but tags can give one shard most of the pins. The cost is that while a shard
  is down, owners that boot meanwhile hold no new pins. Other puts go on.
- **Until an upgrade is finished,** a leader may never speak, and no writer says `pin`. The heir then counts its found
  rows and takes every `Store` for a pin, as 0.3 did.
- **The prototype counted plain sizes.** A pool rounds a small value up to as much as 32 KiB, so `Owed` has the number
  of pins too, and the heir adds the most that each could need.
- **The prototype believed a word from an earlier epoch.** A copy that was handed back could then be given up with the
  disk, since the next word may be lost with the leader. Now a rise is told before anything else of its command, and a
  disk is given up only on words of the current epochs. This was found by reading.

## The limit

New pins stop at 80% of the pools without the largest machine. Three equal owners may so pin 53% of each pool, eight 70%,
and 600 almost 80%. With no more machines than R there is no limit: a lone owner could otherwise pin nothing.

| Who counts | Why not |
|---|---|
| The root admits each pin, as for a pin quota. | It is exact, but every pin would wait for the root, and none would succeed without it. |
| Each holder admits its even share, 53% of three. | It needs no message. But at 40% each, one death brings the others to 60%, where they stay when it is back. No pin finds two holders then, at three quarters of the limit. |
| The root tells everybody what is left. | All spend it at once. With shares but no memory of them, three owners can still go a third beyond the limit. |
| **The root gives each owner an allowance at its heartbeat, and remembers it.** | Chosen. No pin waits, and the allowances never add up to more than the limit. |

The first three were reasoned, and not built. With the last, `PinLimit.*` ends within two values of the limit: slowly, in a
burst, beside a dead owner, and after deletes.

What it costs:

- A holder's last pin may end beyond its allowance, or a value that is larger than a share would never fit.
- If a burst of pins or of repairs uses up most owners' shares, new pins are refused until the next heartbeat. That was
  seen at two thirds of the limit, in pools of 4 MiB. An owner has no limit until its first allowance.
- A silent owner's pins do not count, since repair brings them to the others. New pins can take their place during a
  restart.
- To overwrite a pin needs room for both values, as under a quota.
- One large machine beside small ones adds nothing. Two machines of 64 and 512 MiB with R = 1 may pin 51 MiB.
- Retiring a machine can leave a fleet beyond the limit. The tests of crowded stops now get there that way.
