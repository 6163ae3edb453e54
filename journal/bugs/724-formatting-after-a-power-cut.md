# Bug 724: to format a fleet anew after a power cut leaves every disk unusable

**Open.** Found by a tester of the operator's procedures. The owners booted without masters, joined the new fleet, and used their disks only after `--fresh`.

**The cause.** Since [bug 404](404-a-foreign-disk-was-erased.md), a run erases only the disk of a fleet that it had joined itself.

**Why it stays.** These owners see just what they would if the masters were formatted on unmounted folders after a power cut. To erase would bring that loss back. Only an operator can tell the two apart, and no order says so to all owners at once.

**The test** is `test_running_owners_use_their_disks_in_a_new_fleet`.
