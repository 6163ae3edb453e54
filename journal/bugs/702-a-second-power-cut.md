# Bug 702: a full disk that awaited `reclaim-disks` wrote no new pin

**Found by** a check of the disk.

**How it showed.** Full disks, a power cut, ten new pins, and another cut some seconds later. Nine of them were gone.

**The cause.** Unclaimed rows were never victims, so nothing was written once the headroom was used.

**The fix.** If a pin finds no other victim, they give way: by their quotas' tiers, and then the oldest first. To go by a row's own flag would have lost pins
([bug 755](755-rows-that-hide-their-pins.md), and any disk of 0.2). So `FoundVictims` looks the record up first. The value is then evicted by its shard, which now takes that
request from an heir too. Otherwise it would count as lost after the order.

**The tests.** `test_pins_outlast_a_second_power_cut`, and `DurablePins.*`, which catch `yield-found-rows` and `spare-found-pins`.

**The cost.** A lookup for each such victim.

## The rest: a large pin among unclaimed ones

**How it showed.** A pin of 3 MiB found no stretch between small unclaimed pins. It was written only after the order, so a second power cut lost it.

**The cause.** A pin moved only from its saved copy in memory, which an unclaimed one lacks. A claim without the order would break the disk's rule 11.

**The fix.** `FoundMoves` reads such a pin into a reservation in the pool, and writes it to a spare row. Nothing finds either. Once the spare is durable it takes the first row's place, still unclaimed.
The first keeps its pages until its clear is durable ([820](820-a-moved-pins-pages-are-reused.md)). If the pin is claimed or ends meanwhile, or the read, the write or a sync fails, the spare is dropped.

**Not chosen.** To supersede the first row at once, as a saved pin's move does. For a while no row would count as found, and `KeptDisk` ends its doubt when none is left.

**The tests.** `test_a_large_pin_outlasts_a_second_power_cut`, and `ALargePinAmongUnclaimedOnes.*`. The simulator does not seem to reach such a move: 300 seeds of `--disks --kept-pools`
had the same counts with and without the fix. A check's bad reads found bugs [895](895-a-bad-read-amid-a-move.md) and [896](896-unreadable-pins-never-move.md). No test has a failed sync, a full pool or a power cut amid one.

**The cost.** A read and a write of each pin in the way, and two syncs, for which other writes wait. After a move that fails none begins for 2 s, and a stopping owner begins none.
Pins as large as the new one still do not move ([850](850-a-pin-fits-no-gap.md)).
