# Bug 1403: a stop dropped its pool for a drive that read nothing

**Found by** a tester of drives and stops.

**How it showed.** A drive had failed every read for six seconds, while its writes and syncs worked. Its owner was stopped, and exited with the last good copies of 40 values in its pool.

**Cause.** A stop asked only whether the disk synced, and whether each value had a row.

**Fix.** It asks [the one judge](../rows-that-count.md), and has the rows read that need it. If they do not come to count within ten seconds, it drains.

**Cost.** A stop reads up to a pool's worth: all of it after an error, and otherwise the inherited rows that this run has yet to read.

**Tests.** `BadRows.AStopCountsOnNoDriveThatDoesNotRead` and the three after it, and the simulator's drive that stays bad.
