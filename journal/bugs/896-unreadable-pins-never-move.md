# Bug 896: unclaimed pins whose reads have failed never move

**Found by** a tester of the second fix of [702](702-a-second-power-cut.md). It is what remains of that bug.

**How it showed.** The disks failed for 16 s while a large pin waited for room. 15 s after they were mended it was still unwritten, and a power cut lost it.

**Cause.** The pins in its way are marked as unreadable, and nothing takes that mark off an unclaimed row.

**Open.** No fix has been tried. A move could read such a row again after a pause.

**Test.** `test_a_large_pin_is_written_once_the_disk_is_mended`, which is expected to fail. It is not strict, since the mark depends on how many reads fall into the fault.
