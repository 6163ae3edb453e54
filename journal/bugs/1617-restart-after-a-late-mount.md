# Bugs 1617 and 1618: the restart after a late mount became a drain

**Found by** a tester of the owners' disks, before the fix of [1404](1404-restart-beside-deleted-files.md) was released.

**How it showed.** An owner had booted before its mount. The operator mounted the disk and restarted the owner, as the status said. With no other owner to take the values, the restart never ended (1617). With a small one, it evicted 274 of 400 (1618).

**Cause.** A sync gave one result for files that are deleted and for files that a mount hides. The restart drained for both, though hidden files keep their rows and the heir awaits them.

**Fix.** A sync tells the two apart. Files that have no name left, or were cut short, turn a restart into a drain. Files that are moved or hidden do not. A stop counts on neither, as before.

**Cost.** Values that are only in the hidden files wait until the operator lists that folder, or gives them up.

**Tests.** `BadRows.ARestartGoesOnBesideFilesThatAMountHides`, `FilesOfADisk.AreDestroyedIfOneIsDeletedThoughTheOtherIsOnlyMoved` and `test_a_restart_beside_misplaced_files_stays_a_restart`.
