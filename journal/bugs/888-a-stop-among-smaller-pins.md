# Bug 888: a stop does not end if a large pin must go among smaller ones that fit no gap

Found by a check of the fix of [bug 756](756-a-stop-clears-the-rows-of-pins.md). It is [bug 850](850-a-pin-fits-no-gap.md) with smaller pins in the way, and the disk may be half empty.

**How it shows.** Of 24 layouts that were chosen to be hard, 18 hung before that fix, and 18 after it. One got better, and one that had stopped at once now hangs.

**The cause, by reading.** A pin in the way has no room for a second row, and none can be cleared for it. Why the older programs hang was not traced.

**The fix** is [the rule for tails](../tails-and-charges.md): the large pin is written into the gaps as they are.

**The test** is `test_a_stop_ends_among_smaller_pins`.
