# Bugs 340 to 342: what a disk gives back

All three were found by [reading the tier](../disk-review.md). Each has a test that fails without its fix.

**340: a bad row lost a pin that the pool had kept.** An heir claimed the row of a wanted key at once, while the same
value's copy in the kept pool was still to be checked. Nothing finds such a copy. So when the row proved bad, the heir
disowned the value, and if it was the last holder, that was a loss. Now a row waits for its copy in the pool. The test is
`ABadRowDoesNotCostAPinThatThePoolHasKept`.

**341: a closed disk kept the rows of cleared values.** They are swept at 20,000 a second, and a stop did not wait for
that: 3,297 of 12,001 were left under a label that said "closed". `Cleared` tells of no commit. So if the masters had
failed before the next renewal, and come back on backups, the heir would have had no objection, and no doubt. Now the
sweep is finished before a label closes the disk, or lists other runs of the masters. The test is
`AClosedDiskHasNoRowOfAValueThatWasCleared`.

**342: a label vouched for the backups that its owner objected to.** It listed the run of every master that had
answered. An heir whose disk opens late cannot tell what its predecessor has seen, so the backups passed their roll
call. It then found their runs in its label, and reclaimed without an order. That could have brought back a value whose
row it had not yet cleared. Now a label leaves out the masters that its owner suspects. The test is
`test_disks_that_open_too_late_to_object_to_a_backup_give_it_nothing`.
