# Bug 522: a new drive behind a kept pool evicted values

**How it showed.** A check gave three owners a new drive each, in turn, with `poolkv wait` between. A third of the values were evicted, from disks that were a quarter full.

**The cause.** The heir offered its whole pool to the disk at once, and most was turned away for the backlog. The repairs of the old disk's copies then pushed those out of memory, which ended the other holders' copies too.

**The fix, and its cost.** `DiskCatchUp` writes a kept pool to a new disk at the disk's pace, as a repair, and so beyond the write limit. Repairs of unpinned values wait for it. A victim that it has not reached leaves a vacancy, as on [a failing disk](K2-one-failing-disk.md). In format 12 an heir also tells the shards when it has claimed its pool and cannot use its disk, so that repair does not wait a minute.

**Tests.** `test_values_outlast_a_new_drive_for_one_owner_at_a_time`, `ANewDiskBehindAKeptPoolGetsAllOfIt`.
