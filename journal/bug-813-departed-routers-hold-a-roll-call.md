# Bug 813: owners that have left in order hold up a roll call (open)

**Found by** a tester, in the fix of [bug 705](bug-705-a-cold-backup-needs-one-owner.md).

**How it shows.** Two holders run, and three cache-only owners have come and gone by SIGTERM. The only master restarts, and waits for `poolkv recover`. So it does if three of five owners were drained and stopped, but not removed.

**The cause.** They stay listed as silent, and a roll call counts every listed owner.

**Why it is open.** We weighed two fixes, and built neither.

- To leave silent cache-only owners out brings bug 705 back. They are witnesses too: they may have returned after a backup was taken, and be the only ones to remember a delete.
- An owner could remove itself as it stops. That looks safe, but takes a new request to the root, and there was no time to test one.

**Meanwhile,** `poolkv remove` owners that have gone for good. Nothing is lost.

**The test.** `test_a_master_restarts_after_routers_have_left` is expected to fail.
