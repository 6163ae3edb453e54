# Bug 896: unclaimed pins whose reads have failed never move

**Found by** a check of the second fix of [702](702-a-second-power-cut.md). It is what remains of that bug.

**How it showed.** The disks failed for 16 s while a large pin waited for room. 15 s after they were mended it was still unwritten, and a power cut lost it.

**Cause.** The pins in its way are marked as unreadable, and nothing takes that mark off an unclaimed row.

**The fix** is [the rule for tails](../tails-and-charges.md): no pin moves, so none has to be read before another is written.

**Test.** `test_a_large_pin_is_written_once_the_disk_is_mended`.
