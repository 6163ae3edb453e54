# Bug 534: an heir with a kept pool evicts values that lie on its unread disk

**Found by** a check of the fixes of 354 and 523. Workers only read, and 3 of 150 values ended while one disk opened
slowly, and 30 to 35 when none opened.

**Cause.** Reads need room, and no victim has a row yet.

**Fix.** At first such an heir only left a vacancy, so the last holder still ended the value. Now it hands its place in
the record back to its predecessor, which is awaited, and claims it again when the disk has been read. It does so only
for a copy that it inherited from a run that used its disk. Repair floods no pool with such values.
The simulator then showed an heir that ended its wait while a copy was on its way back. Now it waits for those answers,
and the leader ceases to call its shard whole with the very entry.

The same mistake let an owner with a bad disk end a value whose sound holder was silent, since only live holders and
announced restarts counted as keeping their copies. Now every holder does whose pool or disk outlasts it.

**Tests.** tests/cluster/disk/test_reads_before_opening.py; `NothingIsEvictedFromDisksThatHaveYetToOpen`, which catches
`hand-back-copies`; `test_puts_beside_a_full_disk_end_nothing_that_a_rebooting_holder_has[power cut]`.

**Cost.** A field in format 12. A victim that no disk turns out to have is told as a loss, and not as an eviction.
