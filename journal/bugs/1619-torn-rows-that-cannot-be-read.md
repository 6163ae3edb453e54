# Bug 1619: torn rows count if the opening cannot read them

**Open.** Found by a tester of the owners' disks. It is the rest of [1401](1401-torn-rows-count.md), and takes two faults.

**How it shows.** A power cut tears the last second's rows, and the drive fails its reads while it opens. The status is healthy, and `poolkv remove` of the other holder passes. 40 of 400 values were lost.

**The cause.** `FileDrive::drop_torn_rows` keeps a row whose read has failed, and tells the core nothing. The heir claims it unread, and the next label covers it for all later runs. Only the scrub or a load finds it.

**What a fix would take.** The core must read such rows before it claims them, and no label may cover them until then. To drop them instead would end good last copies for a passing error. To wait for the read would keep a drive with one bad sector from ever opening. None of that was tried.

**The test** is `test_torn_rows_that_the_opening_cannot_read_are_repaired`.
