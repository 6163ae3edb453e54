# Bug 129: Kubernetes stops all unready owners together

**Found by** a reading of [the list of promises](../../tests/promises.md) against the code.

No answer is wrong, and no pinned value is lost. It is what remains of [bug 57](57-all-owners-stop-at-once.md), and breaks promise K3.

**How it shows.** Several owners' pods are unready when a rollback, `kubectl rollout restart` or a tool such as Argo CD changes them. All of those are stopped at once. They keep their last
copies, but puts are refused while fewer than R owners are live, and unpinned values may be evicted.

**The cause.** A DaemonSet's controller deletes every old pod that is unready, whatever `maxUnavailable` says. The chart could refuse only what goes through `helm upgrade`.

**Fix.** The chart has an admission policy that denies the controller such a deletion while another owner's pod is terminating, a successor is pending, or an unready one comes before it by name.
The order by name is needed since the controller sends its deletions together.

**What was not chosen.** The root could grant one stop at a time. But an owner cannot tell a rollout's SIGTERM from that of its node's shutdown, where to wait for a turn would lose values. Its keeper is no
witness, since a new image replaces that too. Only the API server knows who deletes a pod.

**The test.** `test_a_restart_replaces_unready_owners_one_at_a_time`, in `tests/deploy`.

**Cost, and what is left.** To install the chart takes the right to make such a policy. It needs Kubernetes 1.30, and controllers with service accounts of their own. The next owner goes once the last one's
successor runs, which may be before that has joined.
