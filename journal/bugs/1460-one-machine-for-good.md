# Bug 1460: owners with disks that once shared a host stayed one machine for good

**Found by** a tester of the disk, and one of the operator's tools.

**How it showed.** A container moved to another host with its disk, or two hosts that had booted as `localhost` were
renamed. Every put was still refused after their reboots.

**The cause.** Each heir took its predecessor's machine, and with a disk every run is an heir.

**The fix.** An heir is grouped by its own kernel and host name. To delete the rule would have had replicas of two
releases, and a replayed log, come to different names. So the leader first commits that the predecessor's machine was
named, which no release hands on.

**The cost.** After a boot, two owners of one host count as two machines until both are back. Repair parts any copies
that meet meanwhile.

**The tests.** `test_owners_part_once_one_has_moved_with_its_disk`, and
`MachinesTest.HeirsArePartedOrJoinedByTheKernelsThatTheyHaveNow`.
