# Bug 983: an owner without a disk stays for pins that a closed former holder has

**Found by** [a test of the rules of durability](../attacks-on-durability.md).

**How it shows.** Owners with disks shut down in turn, and their pins move to owners without. The last of those then stays for good, though the former holders' closed disks have every pin. Nothing is lost. With two owners of each kind, 0.3 stalled too. It kept a pin's last copy on its disk, so with one copy it had no such move.

**The cause.** A record does not show its former holders, and those read nothing back for their successors. So the last holder knows of no other copy.

**A fix** would have a closing owner give receipts for its former rows. Such a receipt could not end with the record, and would need a rule of its own.

**To keep a pin on its disk at a stop,** and not move it to an owner without one, was weighed by reading and not built. With one copy the pin would then be lost with a machine that goes for good, which is why a stop moves pins at all.
With more copies it only puts the stay off: a minute later repair replaces the absent holder by an owner without a disk.

**The test.** `test_an_owner_without_a_disk_powers_off_after_a_former_holder`.
