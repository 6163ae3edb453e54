# Bug 850: a pin that fits no gap between other pins is never written

Found by work on [bug 756](756-a-stop-clears-the-rows-of-pins.md), in 1 of 100 random disks, with and without that fix.

**How it shows.** The disk has the room, but only in short gaps between large pins. The new pin stays in memory, so a power cut of all its holders loses it, and the stop of its last holder does not end.

**The cause.** A value has at most six runs, and only smaller pins make way for it, each of which needs room for a second row.

**What was tried.** A stop now clears room for those second rows. That cannot help where every stretch has a pin that is no smaller. To slide pins along would overwrite their only durable copies, which is bug 756. It would take rows with more runs, and so a new format of the index.

**The fix** is [the rule for tails](../tails-and-charges.md): a value may lie on any free pages, so nothing has to make way.

**The tests.** `test_a_pin_is_written_between_pins_as_large`, and seed 82 of `PinsOfManySizesLeaveRoomForALargeOne`.
