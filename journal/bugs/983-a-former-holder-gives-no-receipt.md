# Bug 983: an owner without a disk stays for pins that a closed former holder has

**Found by** [a test of the rules of durability](../attacks-on-durability.md).

**How it shows.** Owners with disks shut down in turn, and their pins move to owners without. The last of those then stays for good, though the former holders' closed disks have every pin. Nothing is lost. With two owners of each kind, 0.3 stalled too. It kept a pin's last copy on its disk, so with one copy it had no such move.

**The cause.** A record does not show its former holders, and those read nothing back for their successors. So the last holder knows of no other copy.

**A fix** would have a closing owner give receipts for its former rows. Such a receipt could not end with the record, and would need a rule of its own.

**The test.** `test_an_owner_without_a_disk_powers_off_after_a_former_holder`.
