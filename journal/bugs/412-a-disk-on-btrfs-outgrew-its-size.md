# Bug 412: a disk on btrfs outgrew its size

**Found by** a check of filesystems. A disk of 384 MiB took 565 MiB, filled its filesystem and failed.

**Cause.** btrfs copies on write, and keeps a large extent while one page of it is in use.

**Fix.** Empty files get `FS_NOCOW_FL`. Room is now also reserved only for a file's holes, by `FIEMAP`. That closes two
gaps of bug 401's fix: a disk could not grow on a nearly full XFS, and `st_blocks` counts metadata too. A disk that does
not grow opens even if its room cannot be had.

**Tests.** tests/cluster/disk/test_filesystems.py.

**Cost.** btrfs keeps no checksums of these files; poolkv has its own. Files that 0.2 made take the flag only after a
drain and `--fresh`. Snapshots still force copies.
