# Bug 573: a master accepted a log with a gap

**Found by** a check of the operator's tools.

**How it showed.** A backup was unpacked over a master's folder, so a newer segment stayed. The master caught up, and threw its disk away at its next start. Done to two, that lost every value.

**The cause.** The start checked the log up to the old manifest's end, but went on from the last record. The next manifest then promised a range with the gap in it.

**The fix.** Records beyond a gap are damage, so the folder is set aside at once, while the others can refill it.

**The test.** `test_a_backup_that_is_unpacked_over_a_folder_costs_no_disk_later`.
