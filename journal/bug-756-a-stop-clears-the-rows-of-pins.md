# Bug 756: a stop cleared pins' rows to make room, before their new rows were durable

**Found by** the fixer of [bug 703](bug-703-a-power-cut-after-a-move.md), who looked for the same mistake elsewhere.

**How it showed.** It was only read. A stopping owner had to fit a large value among small pins, and a power cut just then would have found those on no row.

**The cause.** At a stop, any smaller value that was in memory lost its row and was written again, pins too.

**The fix.** Pins move then as at any other time, and keep their old rows until the new ones are durable. Only one that has no room for two rows still loses its row first, since a stop must write every value.

**The test.** `ALargeValueOnAFullDisk.TakesNoPinsRowAtAStopBeforeItsNextIsDurable`.

**The cost.** A sync or two more for each such value in a stop.

**Still open:** the pin with no room for two rows. In `test_a_pin_that_is_in_the_way_outlasts_a_power_cut` an only owner loses one of 2.5 MiB, and keeps one of 64 KiB. No fix has been tried.
