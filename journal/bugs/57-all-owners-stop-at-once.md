# Bug 57: owners that were stopped all at once left with every value

**Found by** a review of the fix of bug 2.

**How it showed.** By reading. Kubernetes' DaemonSet controller deletes every old pod that is unready at once, whatever
`maxUnavailable` says. All pods can be unready though they hold values: each started while some value could not be repaired, or
their nodes lost touch with the API server. On real processes, four owners that got SIGTERM together lost pinned values.

**Cause.** An owner took "every other owner is leaving" for a shutdown. While the masters were away it also went by its old roster, in
which the other holder was live, so both holders of a value left.

**Fix.**

- A stopping owner goes only on [the word of another holder](../../spec/owners.md#stopping-an-owner). Of owners that stop together the oldest
  goes, its successor takes the last copies of the others, and so the upgrade ends by itself. This holds whatever has deleted the pods.
- The grace period ends in SIGKILL, so it is now a year instead of a day: a person gives values up, and no clock does.
- Such an upgrade still refuses puts for a while, and evicts unpinned values that the first successors have no room for. So the chart refuses to begin
  one while two or more running owners are unready, unless `owners.replaceUnready` is set.

**Tests.** `test_all_owners_may_be_stopped_at_once_for_an_upgrade` and `test_all_owners_may_be_stopped_at_once_while_the_masters_are_away`, which fail on the
daemons of d6e4290; `GracefulStops.*`; and `test_an_upgrade_that_replaces_all_owners_at_once_loses_no_value`, with Kubernetes' real controller.

**Cost.** After `helm uninstall` the last owners stay until their pods are deleted with `--now`. If all owners are stopped and the oldest has
a last copy, as it always does with R = 1, all may wait until a person adds a node or gives one of them up.

**What was not chosen.** Readiness cannot mend it: it must be false to hold the next pod back, and false is what lets a pod be deleted. `maxSurge` would
start successors beside unready pods, and fence them. `OnDelete` leaves the whole upgrade to the operator. A refusal alone would miss
rollbacks, `kubectl rollout restart`, and tools that only render the chart.
