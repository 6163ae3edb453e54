# Bug 541: snapshots went into a folder that covered the true one

**Found by** a check of the fix of [bug 572](572-a-masters-deleted-folder.md). Once the cover had gone, the status was healthy, and a restart then lacked confirmed writes.

**The cause.** Snapshots are written by name, and the manifest through an open file. So the true log was trimmed for snapshots that lay elsewhere.

**The fix.** A snapshot fails unless the manifest beside it is the open one. Nothing is trimmed then, and a segment that went into the cover is missed until true snapshots make it needless. [Bug 582's fix](582-a-log-in-a-cover.md) has since replaced this check.

**The test.** `test_a_folder_that_was_covered_for_a_while_lacks_nothing`.
