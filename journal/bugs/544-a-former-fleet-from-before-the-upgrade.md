# Bug 544: a former fleet from before the upgrade holds up the roll call

Found by a check of the latest fixes.
A fleet was founded anew under 0.2 while its owners were down, and they serve with their former disks. After an upgrade,
its finish and an orderly shutdown, the roll call waits for owners that run. Without the upgrade, it starts.

**Cause.** `NoteFormerFleet`, of K9's fix, is proposed only at a registration in format 12. These owners
registered before the finish.

The simulator's `--disks --kept-pools --seed 930000180` at 99a9627d is the same bug by another way. The new fleet's only
member had registered while its disk was unusable, so the root never heard of the former fleet. After a power cut that
disk opened, and its owner checked in for a fleet that did not count.

So is `--disks --kept-pools --seed 888025` at 126bb4f3 with bda7ffb1, a tree that lacks this fix. Every group seemed to
await nobody, since the simulator printed only the awaited masters. It now prints the owners too. With only the witness
record added, that seed has the same 36 faults up to the roll call, which then ends. The later faults differ, and it passes.

**Fix.** Only a check-in from before the registration used to name the former fleet.

- Now every check-in names the disk's fleet, and the root notes it at any heartbeat.
- An owner's [witness record](18-old-backups.md#witness-records) names the fleet that it had joined, and it answers
  that fleet's roll call as a member. This needs no `finish`, and no readable disk. With only this change, from its
  second founding on, the seed has the same 42 faults and passes.

**What is left.** The roll call still waits, and the status says why, if the records are lost too and the root could not
be told. **Cost:** 8 bytes in a check-in.

The tests are `test_an_upgraded_fleet_starts_though_owners_have_former_disks` and, for the seeds' way,
`test_a_fleet_starts_though_former_disks_open_only_now`.
