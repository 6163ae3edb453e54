# Bug 434: with one master down, `helm upgrade` stopped a second

**Found by** a check of the operator's tools, on Kubernetes 1.34.

**How it showed.** The fleet stood still until the first master was back.

**Cause.** Under `podManagementPolicy: Parallel`, the StatefulSet's controller does not look at pods with lower numbers, and no rollout heeds a disruption budget.

**Fix.** The chart gives its masters `--stay-while-needed`, and a year's grace. At SIGTERM such a master goes on serving while the fleet has leaders and no master to spare. It goes if all that run
are stopping, so an uninstall ends. That holds for a rollback, `rollout restart` and Argo CD too. `helm upgrade` is also refused in that state, since 0.2's masters do not stay.

**Tests.** `tests/cluster/masters/test_needed_masters.py` and `test_no_rollout_takes_a_second_master_down`.

**Cost.** A master's stop takes 10 s longer in a fleet without leaders. The pod of one that hangs must be deleted with `--now`. The status has a new field in format 12.
