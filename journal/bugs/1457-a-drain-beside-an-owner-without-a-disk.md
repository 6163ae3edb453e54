# Bug 1457: a drain never ended, though another disk had every pin

**Found by** a tester of the operator's tools.

**How it showed.** Of three owners one had no disk. The leaver's places went to that one, and `poolkv drain` still
waited after 90 s. An unforced removal passed.

**The cause.** A holder without a disk never settles a pin's place, so the leaver stayed a former holder.

**The fix.** The drain ends by the test that a removal passes. The status leaves out a former holder's copy that is no last
copy, and waits only for holders without disks. The row stays until its owner is removed.

**What failed.** At first the leader released such rows, on another holder's word that it had synced. The simulator then found
a move that left a pin on fewer disks.

**The tests.** `test_a_drain_ends_once_another_disk_has_the_pins`.
