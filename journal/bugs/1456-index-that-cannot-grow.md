# Bug 1456: once the index could not grow, every later sync failed

**Found by** a tester of power cuts, from a lead in the code.

**How it showed.** A burst of small values wanted more rows than the filesystem had room for. Every sync failed from then on, also after those values were cleared, and the fleet could not stop.

**Cause.** The row of a failed write is cleared. That clear lay beyond the file's room too, and each sync tried it again. The core also gave out the place that was freed last, so the next write met the same one.

**Fix.** A row gets its room before it is written, a row that was never written needs no clear, and the lowest free place goes first.

**Cost.** A bit of memory for each row.

**Tests.** `IndexOnDisk.NeedsNoRoomToClearARowThatWasNeverWritten`, and `test_a_disk_works_again_after_its_index_could_not_grow`.
