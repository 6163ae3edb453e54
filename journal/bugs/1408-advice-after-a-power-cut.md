# Bug 1408: after a power cut, the status's advice destroyed a sound drive

**Found by** a tester of the disk.

**How it showed.** A power cut killed one of an owner's two drives. The status advised a drain and then `remove
--force`, but not `reclaim-disks`. So the drain moved nothing, and the 20 pins on the sound drive were lost.

**The cause.** The status gave one reason for each owner. And force asked nothing, which was the rest of [bug
1240](1240-advice-for-a-missing-drive.md).

**The fix.** The status lists every reason. A forced removal goes through [the
gate](../last-copies.md#evidence-that-still-holds-at-the-commit) too while the owner runs and has any copy, and the
refusal names the orders that would save them.

**The cost.** To give up what a drain cannot move, the owner must be stopped first.

**The tests.** `test_a_power_cut_that_kills_a_drive_costs_only_its_pins`, whose operator knows only the status, and
`LastCopies.OutlastForceWhileTheirOwnerCouldSaveThem`.
