# Bug 11: a snapshot that the device refused replaced the good one

**Found by** the review of 3b8f549's masters.

**How it showed.** Two masters' thin volumes were full for ten seconds. Afterwards the status said "Healthy.", and at the next
clean reboot both found a snapshot damaged and set their disks aside. Every group was lost.

**The cause.** A master pushes each piece of a snapshot out with `sync_file_range`, and ignored its result. Linux tells of a failed
write-back once for each open file, so that call took the error, and the `fdatasync` after it succeeded.

**The fix.** The result counts, and the draft is thrown away. We then went through every other call that writes, syncs or renames:

| Call | Was | Is |
|---|---|---|
| The sync of each file at a start | ignored | [bug 12](12-cached-pages-believed.md) |
| The manifest's write | If it failed, the log's records were acknowledged all the same, and later damage to them could pass for a torn write. | They wait for it, and it is tried again. |
| The manifest's sync | not repeated after a failure | repeated every 250 ms |
| A small file's draft | A draft whose write had failed was used again. | Each draft is a new file. |
| A new data folder | Its name was never synced. | It is, and so are those of new folders above it. |

The last four were found by reading. Each has a case in `FileDiskTest`.

**The test.** `test_a_snapshot_that_the_device_refused_never_replaces_the_good_one`, in tests/cluster/masters/test_masters_disks.py, on
ext4 in a store that fills up. It fails at 3b8f549.

**The cost.** A master that cannot write its manifest now acknowledges nothing. Nothing else was tried.
