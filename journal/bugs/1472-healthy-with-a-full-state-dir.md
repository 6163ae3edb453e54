# Bug 1472: the status was healthy while a host could put and delete nothing

**Found by** a tester of the operator's tools.

**How it showed.** With a full `state_dir`, ten puts of ten were unknown. The status, `poolkv wait` and the alerts
showed nothing.

**The cause.** Nothing reported the witness record's state.

**The fix.** A heartbeat lists the `state_dir` as a drive until a first write of the run is durable, and whenever one
has taken ten seconds. That is a problem in the status. `poolkv_owner_unrecorded_writes_total` counts such calls, and
has an alert. `poolkv_owner_puts_total` still counts those puts as saved, since they are.

**The cost.** `poolkv wait` now fails for as long as any `state_dir` does. `/readyz` passes, since that host still reads
and saves.

**The tests.** `test_a_full_state_dir_is_a_problem_and_leaves_the_tools_clear_unknown`.
