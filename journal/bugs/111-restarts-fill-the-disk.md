# Bug 111: each start of a master kept up to 8 MiB of its disk

**Found by** a check of the core, whose masters had disks of 300 MB.

**How it showed.** After 60 restarts, a master with 100 tiny values had 296 MiB in 62 segments. The next puts filled its disk, and it stayed stalled, also after another restart.

**The cause.** Each run begins a new segment, usually from a prewritten spare of 8 MiB. The log's budget counts only records, so nothing was trimmed. On the full disk no snapshot could be saved, so nothing ever would be.

**The fix.** A master that has read its log, and found it whole, cuts each segment down to its records. It leaves alone one that it could not read. This needs no free room, so a restart also frees a disk that is full of such segments.

**The tests.** `ARunKeepsNoMoreOfTheDiskThanItHasWritten`, and `test_a_master_that_restarts_keeps_no_unused_room_in_its_earlier_segments`.

**The cost.** A run still keeps one small file until the log is trimmed. When such a file is recycled it has to grow again, so the syncs of that one segment also wait for the file system's journal.
