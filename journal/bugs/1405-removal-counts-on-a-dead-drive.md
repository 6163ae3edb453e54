# Bug 1405: `poolkv remove` and `poolkv wait` counted on a dead drive

**Found by** a tester of power cuts, from a lead in the code.

**How it showed.** One holder's only drive died while nobody read it. Its syncs failed, and the status warned. The other holder was removed without force, and 178 of 300 values were lost.

**Cause.** Only three seconds of failed reads made an owner tell the masters, and a failed sync or write prompted no read.

**Fix.** Any error, and a sync that hangs, has the drive probed at once, whatever the scrub's rate. While the latest read of a drive with copies that are nowhere else on the host has failed or given wrong bytes, the owner reports `is_mending`.
The masters then count none of its copies, and move none. That needs no new field.

**Cost.** One bad sector can make an owner's values count as short for a heartbeat.

**The limit.** A drive that spoils only some rows passes its probes. Its other rows count until a load or the scrub has come to them.

**Tests.** `BadRows.NoRemovalCountsOn*`, and `test_no_removal_counts_on_a_drive_that_has_died_unread`.
