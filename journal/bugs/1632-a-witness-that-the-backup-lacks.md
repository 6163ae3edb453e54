# Bug 1632: `reclaim-disks` misses a witness that the backup lacks

**Found by** a tester of the gate for last copies.

**How it shows.** An owner joins after the masters' backup, and deletes 20 values. The power fails, the master starts on
the backup, and that owner stays off. `poolkv reclaim-disks` needs no `--force`, and all 20 come back. The same happens if
the witness is listed but dead, and `poolkv remove` gives it up.

**The cause.** [The check](K17-reclaim-disks-on-a-backup.md) goes by the restored root's members.

**Why it is open.** Running owners would have to sync their records before a new member may acknowledge anything, and an
owner that was removed while silent would have to count as absent. Neither is built. So
[the guarantees](../../docs/guarantees.md#what-is-assumed) assume, as in 0.4, that the order is not run on backups.

**The test.** `test_no_disk_is_reclaimed_on_a_backup_that_lacks_a_witness` is expected to fail.
