# Bug 1263: a value has one row while it changes drives

**Found by** reading the code for [several drives](../several-drives.md). It is open.

**How it shows.** Each case ends one copy, and so costs a value only if that was its last.

- A drive stalls for five seconds or more, and counts as lost. Its rows are cleared, and their values are written to the other drives. It
  recovers, and the power fails before those have synced. That takes old values, where a power cut should take only the last second's.
- A drive has failed, so the rows that left it were never cleared. At the next start it opens in time, and the drive with the new rows does
  not. Those are then cleared unread, though the old ones may not read.
- If both open in time, the newer label wins. Its row may be torn, if the power failed within a second of the move.

**Cause.** The table of copies has one row for a value. So the old row must end before the new one begins, and an heir that finds two must
choose before it has read either.

**Options.** None was built.

| Option | Verdict |
|---|---|
| Put the old row's clear off until the new one is durable | It closes the first case only by making the third likelier. The old row also holds room that the charge counts as free. |
| Let the newer label win, even if its drive is late | It trades the second case for the third, and replaces the row of a copy that is in use. |
| Keep both rows until one is proven and durable | It removes the cause. The spare row must be charged, and cleared by every end of its value before the next label is durable. |

**Test.** `test_a_value_that_changes_drives_keeps_a_good_row` runs the first two cases on the cores' rig, and is expected to fail.
