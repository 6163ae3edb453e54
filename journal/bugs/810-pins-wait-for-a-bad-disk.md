# Bug 810: another owner's bad disk held up the moves of pins

**Found by** a check of the fixes to the disk. It came with the fix of [703](703-a-power-cut-after-a-move.md).

**How it showed.** Beside an owner whose disk had hung since its start, a stop moved 288 of 600 pins in 30 s, and not all in 0.6 s. Repairs were as slow.

**The cause.** `ArrivingPins` counted on a disk that was opening, however long that had lasted. So each batch waited its own 5 s, and then was not durable anyway.

**The fix.** It counts on such a disk only for 5 s from the owner's start.

**The test.** `test_pins_move_beside_a_bad_disk[hung-3]`.

**The cost.** An owner whose sound disk takes longer to open takes pins into memory alone meanwhile, at full speed where it took a batch every 5 s.

**The second fix.** Pins still moved at the pace of a disk that was slow but worked, even if another target was sound: at 100 ms a call, 2,000 pins took over 35 s. An owner now tells the leaders if a sync,
or an arriving pin's wait, has taken 250 ms. They prefer other targets for pins, if those are as good by zones and evictions, and not over 80% pinned. The test's case `slow-4` shows it.

**Its cost.** Pins gather on the prompt disks. If only slow ones can take them, they still move at that pace, since not to wait would bring 703 back.
