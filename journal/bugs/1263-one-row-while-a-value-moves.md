# Bug 1263: a value had one row while it changed drives

**Found by** reading the code for [several drives](../several-drives.md). The independent check then showed the first two cases on real processes.

**How it showed.** Each case ended one copy, and so cost a value only if that was its last.

1. A drive stalls, and counts as lost. Its rows are cleared, and their values are written to the other drives. It
   recovers, and the power fails before those have synced. That took old values, where a power cut should take only the last second's.
2. A drive has failed, so the rows that left it were never cleared. At the next start it opens in time, and the drive with the new rows does
   not. Those were then cleared unread, though the old ones may not read.
3. If both opened in time, the newer label won. Its row could be torn, if the power failed within a second of the move.
4. If either drive was late or missing, the heir claimed a torn or stale row on the other, found it bad, and disowned the value. The independent check showed that this outlasted the first fix.

**Cause.** The table of copies had one row for a value. So the old row had to end before the new one began, and an heir that found two had to
choose before it had read either.

**Options.**

| Option | Verdict |
|---|---|
| Move nothing between drives, and do as an owner with one drive does | The masters would move *all* the owner's values, and with R owners none. Nor does it remove the cause: a repair can put a value on a second drive while the first is away, and an heir then finds two rows all the same. |
| Put the old row's clear off until the new one is durable | It closes the first case only by making the third likelier. |
| Let the newer label win, even if its drive is late | It trades the second case for the third. |
| **Keep both rows until one is proven and durable** | Built. It closes the first three. |
| For the fourth: disown no bad row while a drive is missing | Built and taken out. In 4 of 300 seeds of the simulator's `--drives`, owners never became ready. By our reading a torn last copy kept its shard from being whole, and so its owner awaited the drive for good. |
| For the fourth: hold the new row back until a sync has made its bytes durable | Built and taken out. No new row is torn then, but an old one on a failed drive may still be bad. |
| For the fourth: while a drive is lacking, read each row of an *unclosed* drive before its claim | Built, and too narrow. An heir that stopped in order before it had read a torn row closed that drive, and the next heir lost the value. |
| Close no drive that has such unread rows | It cures that, but not a bad spare on a drive that was rightly closed. |
| **For the fourth: while a drive is lacking, read every row before its claim** | Built. A bad row is never claimed, so its record goes on awaiting the other drive. |

**The fix.** A value's further rows are *spares*. They have slots and pages like any copy, but only one index finds them, so the rest of the owner still sees one row.

- A row that leaves a lost drive becomes a spare, and so does each second row that an heir finds. That replaces the rule for the two rows that release 0.3 could leave.
- `SpareRows` ends a spare once this run has written or read the other row, and that is durable. If the other is bad, it reads the spare, and only then lets them change places.
- A row that has a spare is not given up for a mismatch, unless its value is in memory. It counts as unreadable meanwhile.
- No spare outlasts its value's copy on the disk and its saved copy in memory. So every end of a value clears it at once, and no old value can come back by it.
- A spare that an heir has found keeps its drive in doubt, as a found row does. Otherwise that drive's next label would vouch for it.
- Spares keep no stop from counting on the other drives. A failed drive stays listed until its spares have ended, and the others are then labelled once more.
  The first version closed them with the old list, and tried the failed drive's sync without a pause. `AStopThatBeginsAmidAMoveKeepsEveryLastCopy` found both.

**Cost.** A moved value has two rows for about a second. An heir that finds a failed drive's old rows reads their twins once.
One that lacks a drive reclaims no faster than it reads, with wanted keys first. That was not timed on a large disk.

**Tests.** In `several_drives_test.cc`: `AMovedRowOutlastsAPowerCutBeforeItsSync`, `ALateOneKeepsARowThatAFailedOneHasToo`, `AnOldRowStandsInForANewOneThatIsBad` and
`NoBadRowIsClaimedInPlaceOfOneOnAMissingDrive` are the four cases, and those after them hold the rules of spares.
The simulator's faults are too short to move a value off a drive: in 100 seeds none moved, though heirs changed to a spare ten times.
