# Bug 1260: rows move after the closing sync

**Found by** reading the code for [several drives](../several-drives.md).

**How it showed.** A drive hung just before its owner was told to stop. The other drives closed. Then the hung one counted as lost, its rows
were written to the closed ones, and the owner went. A power cut after that clean stop took those copies, which may have been the last.

**Cause.** A drive stayed closed whatever was written to it afterwards, and the mender knew nothing of a stop.

**The fix.** A drive is closed only while its latest sync covers all its writes, and a closing waits for writes of values that have no row.
That is needed by itself, since the scrub may find a bad row at any time. And the mender gives no row up while the disk closes.

**The cost.** Such a stop fails to close after ten seconds, empties the lost drive, and tries again.

**Tests.** `SeveralDrives.OneThatHangsAsTheDiskClosesCostsNothingInAPowerCut`, and the two that follow it.
