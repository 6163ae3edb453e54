# Bug 702: a full disk that awaited `reclaim-disks` wrote no new pin

**Found by** a tester of the disk.

**How it showed.** Full disks, a power cut, ten new pins, and another cut some seconds later. Nine of them were gone.

**The cause.** Unclaimed rows were never victims, so nothing was written once the headroom was used.

**The fix.** If a pin finds no other victim, they give way: by their quotas' tiers, and then the oldest first. To go by a row's own flag would have lost pins
([bug 755](bug-755-rows-that-hide-their-pins.md), and any disk of 0.2). So `FoundVictims` looks the record up first. The value is then evicted by its shard, which now takes that
request from an heir too. Otherwise it would count as lost after the order.

**The tests.** `test_pins_outlast_a_second_power_cut`, and `DurablePins.*`, which catch `yield-found-rows` and `spare-found-pins`.

**The cost.** A lookup for each such victim. Unclaimed pins cannot move, so a large pin that finds no stretch between them is written only after the order.

**Still open:** a second power cut loses such a pin, as `test_a_large_pin_outlasts_a_second_power_cut` shows. No fix has been tried.
A claim without the order would break the disk's rule 11. So the pins in the way would have to be copied through the pool to new rows that stay unclaimed.
