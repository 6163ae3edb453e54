# Bug 1466: one drive was written at the limit of all

**Found by** a tester of the owners' storage, in plain use.

**How it showed.** A drive that was added to three full ones took 53 MiB, where its limit and burst allow 18.

**Cause.** There was one debt, against the sum of the limits, and any drive with room took the write.

**Fix.** Each drive has a debt. A value is admitted by the least indebted drive that has room for it, and no drive is written beyond its burst. It took 14.5 MiB.

**Cost.** While only one drive has room, the disk skips what that drive's limit does.

**Test.** `UnequalDrives.OneThatHasAllTheRoomIsWrittenAtItsOwnLimit`.
