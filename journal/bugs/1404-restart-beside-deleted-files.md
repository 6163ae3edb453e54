# Bug 1404: a restart let go of deleted files with last copies

**Found by** a tester of power cuts, from a lead in the code.

**How it showed.** With R = 1, a drive's files were deleted. The owner knew, and still served from them. A restart then lost the 178 of 300 values that were not in memory.

**Cause.** A restart asked only whether its pool was kept, and went whether or not the disk had closed.

**Fix.** A sync now tells the core if it has failed because the files are not in their place. A restart turns into a drain if some copy can be read now, but only from such files, or from a row that a failed sync may have lost.
Files that are only moved or hidden [cause no drain](1617-restart-after-a-late-mount.md).
It asks until it exits, since its own closing sync may be the first to notice.

To drain beside every drive that fails its syncs would be simpler. But a filesystem that has turned read-only keeps its rows, and the restart would cost the pool for nothing.

**Cost.** Such a restart takes as long as a stop.

**Tests.** `BadRows.NoRestartLeavesCopiesToDeletedFiles`, `BadRows.ARestartGoesOnBesideADriveThatOnlyFailsItsSyncs` and `test_a_restart_moves_the_values_of_deleted_files`.
