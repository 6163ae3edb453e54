# Bug 895: a moment of bad reads ended pins that were being moved

**Found by** a check of the second fix of [702](702-a-second-power-cut.md), which caused it.

**How it showed.** Both disks gave flipped bytes for half a second while unclaimed pins moved. 12 of 58 were lost, though their bytes were sound.

**Cause.** The move ended a row whose read did not match.

**Fix.** It only gives up, and tries again later. It is not a move's business to judge a copy.

**Cost.** By reading, a pin that is truly damaged stays in the way until `reclaim-disks`, as in [896](896-unreadable-pins-never-move.md).

**Test.** `test_old_pins_outlast_a_moment_of_bad_reads`.
