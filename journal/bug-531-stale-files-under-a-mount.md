# Bug 531: stale files under a mount point pass for the disk

**Open.** Found by a tester of K1's fix. A start before the mount labels the bare folder, once repair has ended
its wait. If every holder of a value later starts on such a folder, the value is given up, though the drives have it.

**Cause.** The folder has the pool's id, so it counts as an old copy of the disk, which gives what it has and ends the wait.

**Not tried.** A stand-in could take a new id, but a crash before the root heard of it would cost the kept pool. Or an old
copy could be claimed without ending the wait, which needs an order that ends it without emptying the disk.

The test is `test_stale_files_under_the_mount_point_do_not_pass_for_the_disk`.
