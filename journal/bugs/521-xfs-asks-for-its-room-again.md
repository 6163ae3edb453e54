# Bug 521: on XFS, a disk that had grown a little could not be opened

**Found by** a check of [the fix of 401](401-restart-on-xfs.md).

**How it showed.** A disk of 250 MiB on a drive of 313 grew by 1 MiB, or was copied sparsely. It was then unusable, and all 100 values were lost.

**The cause.** If any block was missing, the owner asked `fallocate` for the whole file, and XFS wants that much free.

**The fix.** It finds the holes by `FIEMAP`, and asks for each by itself. If the room is refused, a disk that is not to grow is opened all the same. It costs nothing.

**The test.** `test_values_outlast_restarts_on_a_nearly_full_filesystem` copies a disk sparsely, and lets it grow.
