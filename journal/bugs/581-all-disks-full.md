# Bug 581: with every disk full, a restarted owner does not get ready

**Found by** a check of the fixes. With ENOSPC on all three owners, about 26 values of 200 kept one copy. A restarted
owner was unready after 70 s. Without a restart, the fleet heals when the disks do.

**Cause,** by reading. [533's](533-a-reboot-beside-a-bad-disk.md) `has_another_disk` counts a live holder whose disk
is unwritable. So an eviction spares a copy that no disk has, and `would_flood` refuses its repair.

**Fix.** Only the holder knows whether its disk has a value. So when a repair waits for the sake of a disk that is out of
order, the leader asks that holder to evict the value unless it is there (`Shed`). Each lap of the repairs asks anew, so
no lost message or change of leader leaves one behind.

**Not chosen.** To ignore unwritable holders would end the values that they wrote earlier. To repair all the same would
push out one value for each, for ever.

**Tests.** `test_an_owner_gets_ready_though_every_disk_is_full`; `DisksThatAreAllFullKeepWhatTheyHaveAndLeaveNothingShort`,
which catches `shed-unwritten`.

**Cost.** A message in format 12.
