# Bug 581: with every disk full, a restarted owner does not get ready

**Found by** a tester of the fixes. With ENOSPC on all three owners, about 26 values of 200 kept one copy. A restarted
owner was unready after 70 s. Without a restart, the fleet heals when the disks do.

**Cause,** by reading. [533's](bug-533-a-reboot-beside-a-bad-disk.md) `has_another_disk` counts a live holder whose disk
is unwritable. So an eviction spares a copy that no disk has, and `would_flood` refuses its repair.

**Open.** No fix was tried.

**Test.** `test_an_owner_gets_ready_though_every_disk_is_full`.
