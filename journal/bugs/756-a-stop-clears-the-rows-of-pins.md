# Bug 756: a stop cleared pins' rows to make room, before their new rows were durable

**Found by** work on [bug 703](703-a-power-cut-after-a-move.md), which looked for the same mistake elsewhere.

**How it showed.** It was only read. A stopping owner had to fit a large value among small pins, and a power cut just then would have found those on no row.

**The cause.** At a stop, any smaller value that was in memory lost its row and was written again, pins too.

**The first fix.** Pins move then as at any other time, and keep their old rows until the new ones are durable. But one that had no room for two rows still lost its row first, and an only owner lost a pin of 2.5 MiB that way.

**The fix.** No pin loses its row. A stretch is first cleared for such a pin, beyond the one that it is to leave. If there is none, the stop seeks a stretch without pins of that size. If that fails too, the large value fares like any that the disk has no room for: it moves away or is evicted, and the last copy of a pin keeps the owner on.

**Not enough.** Only to seek another stretch evicts the large value, or stays for it, wherever every stretch has such a pin.

**The tests.** `ALargeValueOnAFullDisk.TakesNoPinsRowAtAStopBeforeItsNextIsDurable` and `test_a_pin_that_is_in_the_way_outlasts_a_power_cut`. `test_the_stop_ends_though_pins_in_the_way_fit_no_gap` and `PinsOfManySizesMakeWayForALargeOne` have stops that still end.

**The cost.** Two syncs more for each stretch that a stop clears of pins. [Some stops](888-a-stop-among-smaller-pins.md) that ended by taking a pin off the disk now stay.
