# Bug 703: a power cut just after a move lost old pins

**Found by** a tester of the disk, with ext4 volumes that were shut down unflushed.

**How it showed.** Two of four owners were stopped, their pins moved, and all power failed. 14 to 22 of 120 pins were gone, in four of five runs.

**The cause.** The new holder committed `Adopt` first, and wrote the copy afterwards. From that commit on the old holder's row is cleared, and no heir could claim it.

**The fix.** `ArrivingPins` has the copy written and synced before `Adopt`, for every kind of repair. Its row is `kPrepared` meanwhile: nothing is served from it, and it ends if the repair fails.
The sync begins at once, and serves all pins that wait. To keep the old row for longer would not do, since no record names its owner.

**The tests.** `test_old_pins_outlast_a_power_cut_during_a_shutdown`, and `MovingPins.*`, which catch `write-pins-ahead`.

**The cost.** A pin's repair takes a write and a sync longer. A target whose disk is missing, out of order or full of pins, or whose sync has taken 5 s, still takes the pin into memory alone,
or no drain could end beside such a disk. Unpinned values move as before.

**Still open:** that cost loses pins. Two sound owners stopped beside two whose disks could not be opened, and a power cut then took 38 pins that had been on both sound disks.
`test_old_pins_outlast_a_move_to_owners_without_disks` shows it. The other kinds of target are known only by reading. No fix has been tried.
