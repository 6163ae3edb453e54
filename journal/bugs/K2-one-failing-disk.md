# Bug K2: one failing disk ended values that another had

**How it showed.** A review of the known issues showed it: 171 of 300 values went.

**The cause.** An owner that could not write a value evicted it, which ended every copy.

**The fix, and its cost.** In format 12 such an `Evict` leaves a vacancy, if another live holder has a sound disk. A `Disown` would need no format, but could race with a pin. Such an owner gets repairs only while it has ample room, so with no third owner values stay short. What a disk skips while it only seems slow is still evicted. A disk that is unusable, or slow to open, counts as failing: without that, `ailing-disks` kept 132 of 200 values. The simulator therefore lets a restart coincide with the repair of such a vacancy. No drain waits for a better target, which the simulator showed to be for ever. A disk that recovers is offered what it has missed. At first every victim that had last been used before the fault left a vacancy, even long after, and the simulator found restarts that moved values for that. It now ends once the disk has caught up.

**Tests.** `OneDiskThatFailsEndsNoValueAndDrawsNoRepairs`, `test_one_bad_disk_ends_no_value_that_a_sound_one_has`, and `ailing-disks`, whose floor is 95% again.
