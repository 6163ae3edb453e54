# Bug 1620: empty values vouched for a dead drive

**Found by** a tester of the owners' disks. It is the rest of [1405](1405-removal-counts-on-a-dead-drive.md).

**How it showed.** Half of the values were empty, and a holder's only drive died. After two minutes none of its copies was repaired, and `poolkv wait` passed in some runs.

**Cause.** The read of an empty value touches no page, so it succeeds. That counted as a sign that the drive works.

**Fix.** Such a read proves only its own row, and a probe picks another. On a drive that has only empty values it still counts, since nothing else could clear that drive's name.

**Cost.** Among very many empty values, a probe may need several tries to find one with bytes.

**Tests.** `test_empty_values_do_not_vouch_for_a_dead_drive` and `BadRows.ADriveWithOnlyEmptyValuesCountsAgainAfterAnError`.
