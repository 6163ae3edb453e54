# Bug 544: a former fleet from before the upgrade holds up the roll call

**Open.** Found by a tester of the latest fixes.
A fleet was founded anew under 0.2 while its owners were down, and they serve with their former disks. After an upgrade,
its finish and an orderly shutdown, the roll call waits for owners that run. Without the upgrade, it starts.

**Cause, by reading.** `NoteFormerFleet`, of K9's fix, is proposed only at a registration in format 12. These owners
registered before the finish.

**Not tried.** The root could note former fleets at the finish too.

The test is `test_an_upgraded_fleet_starts_though_owners_have_former_disks`.
