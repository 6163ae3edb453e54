# Bug 77: a reset right after the loss left groups stopped

**Found by** a check of the core.

**How it showed.** Two masters of three came back empty, and `poolkv reset` followed within two seconds. It succeeded, but the groups that the
survivor had led stayed lost.

**The cause.** The tool passed over every group of which some replica named a leader. The survivor does so until it steps down.

**The fix.** While a group names a leader and lacks most of its disks, the tool waits, for up to six seconds.

**The test.** `test_a_reset_right_after_the_loss_leaves_no_group_stopped`.

**The cost.** Those seconds. A survivor that is starved for longer still calls for a second reset.

## How it ended

`reset` went with [the roll call](../roll-call.md#the-four-rules), and its test was [replaced](../recovery-tests.md).
