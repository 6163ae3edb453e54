# Bug K26: whoever could read a disk's folder could lock its owner out

**Found by** a reading of bug 50, which was fixed only for masters. It lost 40 pins of 40, by bug 354. A check of the
disk saw by reading that a former run which hung for 3 s would do the same.

**Cause.** The lock was on the folder, and the owner gave the disk up after three seconds.

**Fix.** The lock is on the private index, and the disk stays `opening` until it is free. Release 0.2 locks only the
folder, so that lock is still taken. It is waited for only if the index may be open elsewhere, which a write lease
tells.

**Tests.** `test_a_lock_on_the_folder_keeps_no_owner_from_its_disk` and
`test_disks_that_open_late_still_object_to_a_backup` in tests/cluster/disk/test_unread_disks.py;
`FilesOfADisk.AreLockedByTheirFolderOnly…`.

**Cost.** On a filesystem without leases a lock on the folder still delays the opening, though it loses nothing.
