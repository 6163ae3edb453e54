# Bug 401: a restart on XFS lost every value

**Found by** a tester of the disk. Two owners had disks of 256 MiB, each on an XFS filesystem with 313 MiB free. After
an orderly stop and start both disks were `unusable`, and 200 pins of 200 were lost.

**Cause.** Every start called `fallocate` over both files. XFS wants free room for the range even where it is allocated,
and gave ENOSPC. Bug 354 then made a loss of that.

**Fix.** `DiskFiles::reserve` asks for nothing if the file has its blocks. Nothing else was tried. It costs no speed,
availability or format. A `disk_size` that has grown still asks for the whole range, and so can still lead to bug 354.

**Test.** `test_values_outlast_restarts_on_a_nearly_full_filesystem`, on ext4, XFS and btrfs.
