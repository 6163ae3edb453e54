# Bug K29: copies on a hung disk counted

**How it showed.** A review of the known issues showed it: `poolkv wait` passed while a disk hung, and the next restart lost 71 of 201 values.

**The cause.** Shards knew nothing of disks.

**The fix, and its cost.** Renewals tell the disk's health, in format 12 only. A leader counts no copy of an owner whose disk strands some, and moves them only to sound disks or to pools that are a quarter empty. It is not in the roster, which would have made values in memory degraded for saves too. The count is thus too high, and such a disk holds up a rollout.

**Tests.** `test_copies_on_one_hung_disk_do_not_count`, `CopiesOnADiskThatHangsDoNotCount`.
