# Bug 401: a restart on XFS lost every value

**Found by** a check of the disk. Two owners had disks of 256 MiB, each on an XFS filesystem with 313 MiB free. After
an orderly stop and start both disks were `unusable`, and 200 pins of 200 were lost.

**Cause.** Every start called `fallocate` over both files. XFS wants free room for the range even where it is allocated,
and gave ENOSPC. Bug 354 then made a loss of that.

**Fix.** `DiskFiles::reserve` asks the filesystem for the file's holes, by `FIEMAP`, and takes room only for those. At
first it only skipped a file that had all its blocks, which left [bug 521](521-xfs-asks-for-its-room-again.md). Where `FIEMAP` is missing, that is
still all it can do. A disk that is not to grow opens even if the room is refused. It costs no speed, availability or format.

**Test.** `test_values_outlast_restarts_on_a_nearly_full_filesystem`, on ext4, XFS and btrfs.
