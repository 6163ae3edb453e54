# Bug 50: any local user could lock a master out of its folder

**Found by** the review of 3b8f549's security.

**How it showed.** `flock /var/lib/poolkv sleep inf`, run by `nobody`, got the lock at the master's next restart. The master exited with 2, on which
systemd does not start it again.

**The cause.** The lock was on the folder itself, and whoever can read a folder can lock it.

**The fix.** The lock is on a file in it, `lock`, which only the master's user can open.

**The test.** `test_no_other_user_can_lock_a_master_out_of_its_folder`, in tests/cluster/masters/test_masters_disks.py, has `nobody` lock the folder and
every file in it that it can. It fails at 3b8f549.

**The cost.** None. Nothing else was tried.
