# Bug 542: copies are awaited from a disk that the last run never used

**Found by** a check of the latest fixes.
Owners run on with a former fleet's disks, and all holders of a value lose power. They do not get ready, and a get of
the value, which was only in memory, gives `Retry`. Those of 0.2 get ready.

**Cause, by reading.** Since bug 354's fix, `KeptDisk::review` awaits the predecessor whenever the disk is unread.

**Fix.** To end the wait at another fleet's label would lose values if the wrong drive had been mounted. So a run that
inherits no disk and uses none says so, the root commits that (`UnusedDisk`), and its heir looks for none.

**Tests.** `test_owners_with_a_former_fleets_disks_get_ready_after_a_crash`;
`ADiskThatTheLastRunDidWithoutIsStillTheAwaitedOne`, which catches `tell-of-unused-disk`.

**Cost.** A field in format 12, and one more entry in the root's log when such an owner starts. Before `upgrade finish`,
its heir still waits for `--fresh`.
