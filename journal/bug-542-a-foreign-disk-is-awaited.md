# Bug 542: copies are awaited from a disk that the last run never used

**Open.** Found by a tester of the latest fixes.
Owners run on with a former fleet's disks, and all holders of a value lose power. They do not get ready, and a get of
the value, which was only in memory, gives `Retry`. Those of 0.2 get ready.

**Cause, by reading.** Since bug 354's fix, `KeptDisk::review` awaits the predecessor whenever the disk is unread.

**Not tried.** To end the wait at another fleet's label would lose values if the wrong drive had been mounted by mistake.
The heir must know whether its predecessor used a disk, and the root does not record that.

The test is `test_owners_with_a_former_fleets_disks_get_ready_after_a_crash`.
