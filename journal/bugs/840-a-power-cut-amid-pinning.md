# Bug 840: a power cut lost old values that were just being pinned

**Found by** a check of the operator's procedures, in the fix of [bug 755](755-rows-that-hide-their-pins.md), which caused it.

**How it showed.** On a full disk, 4 of 40 values were lost that had been durable for seconds.

**The cause, the fix and its cost** are those of [bug 820](820-a-moved-pins-pages-are-reused.md). A value that is pinned later is written again, and the next such write took its old pages.

**The test** is `test_old_values_outlast_a_power_cut_as_they_are_pinned`.

**Since then** [nothing on a disk moves](../tails-and-charges.md), and that fix has gone with its cause.
