# Bug 1416: a backup undid a clear that the tool had acknowledged

**Found by** a tester of the operator's tools.

**How it showed.** The running owners had a full `state_dir`. `poolkv namespace clear` succeeded, they rebooted, the
master was restored, and all 20 cleared values were served again.

**The cause.** Only workers' calls waited for the witness record.

**The fix.** The root answers a clear or a removal of a namespace only once some owner has synced it. That needs no new
field: an owner's heartbeats do not admit to knowing the clear until then, or else say that its `state_dir` is out of
order.

**The cost.** A clear takes about 0.2 s longer, and its outcome is unknown while no owner runs. Owners and a root of 0.4
do not wait.

**The tests.** `WitnessedOrders.AClearIsAcknowledgedOnlyOnceSomeRecordHasIt`, and
`test_a_full_state_dir_is_a_problem_and_leaves_the_tools_clear_unknown`.
