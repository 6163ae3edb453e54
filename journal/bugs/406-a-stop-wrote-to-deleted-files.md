# Bug 406: a stop wrote the last copies to deleted files

**Found by** a check that tried what other stores' users report. After a clean-up of the folders the disks were
`working`, and a shutdown lost 40 values of 40.

**Cause.** Nothing looked at the files' names after they had been opened.

**Fix.** Each sync checks that the path still leads to the open file, and that this has not shrunk. Otherwise it fails,
so the disk is `failing`, and its owner does not leave last copies to it.

**Tests.** `FilesOfADisk.AreNotSyncedUnlessTheNextRunWouldFindThem`; tests/cluster/disk/test_failed_syncs.py.

**Cost.** Two more system calls for each sync of a file. The files are not made again while the owner runs. An index
that is cut short, and grows back within a second, goes unnoticed.
