# Bug 1471: `erase-disks` refused the id that the status gave

**Found by** a tester of the operator's tools.

**How it showed.** A former fleet's drive was added beside an owner's own. The status named that fleet, and the order
said that no owner had come from it.

**The cause.** The status went by the owner's report, and the order by its check-ins, which name only one drive's fleet.

**The fix.** The root notes former fleets from that report too.

**The tests.** `test_a_former_fleets_drive_beside_an_owners_own_is_erased`.
