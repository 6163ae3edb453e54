# Bug 12: a restarted master believed pages that its device lacked

**Found by** the review of 3b8f549's masters.

**How it showed.** Two masters were restarted while their thin volumes were full. They went on, the status said "Healthy.", and at the next
clean reboot both found a hole in their logs and set their disks aside. Every group was lost.

**The cause.** After a failed sync, Linux keeps the pages in its cache and marks them clean. The next run's own sync had nothing to do, so
it read those records from the cache, acknowledged them, and wrote on behind them. It also ignored that sync's result.

**The fix.** A failed sync drops the file's cached pages. A master that starts syncs each file, drops its pages too, and only then reads it, so it sees what the
device has. If the sync fails twice, the master says so and exits with 1, on which systemd and Kubernetes start it again. The first failure may
be an old one that nobody has been told of.

**The test.** `test_a_master_that_restarts_after_a_failed_sync_believes_only_its_device`, in tests/cluster/masters/test_masters_disks.py. It fails at 3b8f549.

**The cost.** A restart reads the log and the snapshots from the device once, where they used to be in the cache. That was not timed on a large disk.

**Not chosen.** `O_DIRECT` would also get round pages that another process has mapped, which the kernel does not drop. But not every file system has it, and
nothing maps a master's files.
