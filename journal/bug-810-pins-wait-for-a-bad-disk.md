# Bug 810: another owner's bad disk held up the moves of pins

**Found by** a tester of the fixes to the disk. It came with the fix of [703](bug-703-a-power-cut-after-a-move.md).

**How it showed.** Beside an owner whose disk had hung since its start, a stop moved 288 of 600 pins in 30 s, and not all in 0.6 s. Repairs were as slow.

**The cause.** `ArrivingPins` counted on a disk that was opening, however long that had lasted. So each batch waited its own 5 s, and then was not durable anyway.

**The fix.** It counts on such a disk only for 5 s from the owner's start.

**The test.** `test_pins_move_beside_a_bad_disk[hung-3]`.

**The cost.** An owner whose sound disk takes longer to open takes pins into memory alone meanwhile, at full speed where it took a batch every 5 s.

**Still open.** Pins move at the pace of a target's disk that is slow but works, even if another target is sound: at 100 ms a call, 2,000 pins took over 35 s. The test's case `slow-4` shows it.
Not to wait would bring 703 back, so the leaders would have to prefer other targets. That has not been tried, for lack of time.
