# Bug 700: after a boot, new pins took the room of pins that were only on the disk

**Found by** a check of the disk.

**How it showed.** Pools were 62% pinned. After a power cut, or at once after a reboot, as much was pinned again. 32 of the 80 old pins then gave `Retry` for good.

**The cause.** Every read of a disk needs room in the pool, and nothing kept any for pins that had yet to be claimed or loaded.

**The fix.** `DiskCopies` sums the footprint of pinned rows that have no saved copy in memory. No put, replica or repair gets room that they need, just as if they were loaded.
Only a put's writer knows whether it pins, so that holds for all puts. The leaders see the sum in `Fill::pinned`. Nothing is evicted ahead of the loads, and a kept pool's pins count once.

**The tests.** `test_room_for_old_pins.py`, and `DurablePins.KeepTheirRoom*`, which catches `reserve-for-pins`.

**The cost.** Until the last pin is loaded, puts are refused once pins take 31/32 of the pool. A pin that is deleted while its disk awaits `reclaim-disks` keeps its room until that order.
Nothing can be kept for the pins of a disk that has not been read.

**That left three cases,** each with a test in that file: the pins of an unread disk; values that 0.2 wrote before they were pinned, whose rows do not say so; and values that are pinned in memory
through an owner that does not hold them, since their holders check nothing.

**The second fix** removed the cause, which was to count from rows. [The shards say what they owe, and each holder agrees to a pin](../room-for-pins.md). That also ended both costs above.
