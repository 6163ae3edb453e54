# Bug 703: a power cut just after a move lost old pins

**Found by** a check of the disk, with ext4 volumes that were shut down unflushed.

**How it showed.** Two of four owners were stopped, their pins moved, and all power failed. 14 to 22 of 120 pins were gone, in four of five runs.

**The cause.** The new holder committed `Adopt` first, and wrote the copy afterwards. From that commit on the old holder's row is cleared, and no heir could claim it.

**The fix.** `ArrivingPins` has the copy written and synced before `Adopt`, for every kind of repair. Its row is `kPrepared` meanwhile: nothing is served from it, and it ends if the repair fails.
The sync begins at once, and serves all pins that wait. To keep the old row for longer would not do, since no record names its owner.

**The tests.** `test_old_pins_outlast_a_power_cut_during_a_shutdown`, and `MovingPins.*`, which catch `write-pins-ahead`.

**The cost.** A pin's repair takes a write and a sync longer. Unpinned values move as before.

**The second fix.** A target whose disk was missing, out of order, full of pins or 5 s late with a sync still took the pin into memory alone. Two sound owners stopped beside two whose disks could not be
opened, and a power cut then took 38 pins. Now each renewal tells the owner's `Durability`. A pin's last copy on a disk moves only to an owner that writes pins: in a shutdown beside a live holder,
in a rebalancing and in an ordered drain. That news may be old, so the order says `must_be_durable`, and a target that fails declines. Of two holders that stop together, one still moves its copy into
memory, so the pin can be read. A holder that has crashed or is overdue may be dead for good, so its copy is repaired as before.

A first try held a drain only if the owner said `is_retiring`. The leaders hear of a drain before that, and had moved everything by then. It is now held until the owner says `is_told_to_stop`.

**Its tests.** `test_old_pins_outlast_a_move_to_owners_without_disks`, `test_old_pins_outlast_a_drain_beside_bad_disks` and `PinsBesideABadDisk.*`. `MovingPins.DoNotWaitForGoodForSyncsThatHang` demanded the
move into memory. It now demands that the stop ends in the same time, with the pins on its own disk.

**Its cost.** With no other sound disk, such a pin is short of a copy until its owner is back or overdue, or a disk is mended. `poolkv drain` waits, and says why.

**What that left open.** A drained owner gives its disk up, so no heir could claim a pin there. If it is told to stop before the drain has ended, its pins go into memory after all: to hold it would let another host's
bad disk keep this one on for good (G32). The drain's test shows that. Any drain does so if the others have no disks at all. By reading, a pin of over a quarter of a target's disk moves there unwritten too.

So does the repair of an owner that stays away: to hold that [lost more](886-no-repair-beside-bad-disks.md). And so does a shutdown's only live copy, as with R = 1. To keep that on its disk was tried, and undone: the simulator showed a stop that did not end, and one that left the pin unreadable, against G31 (`--disks`, seeds 856138 and 856000, at c793f3d9 with 812's second fix).

**The last fix** is [former holders](../former-holders.md). A pin may move into memory, since its old disk stays named until another has it. The first two fixes remain only for format 12.
`test_old_pins_outlast_a_drain_beside_bad_disks` now passes with the drained owners stopped too.
