# Bug 129: Kubernetes stops all unready owners together

**Found by** a reading of [the list of promises](../tests/promises.md) against the code.

**Open.** No answer is wrong, and no pinned value is lost. It is what remains of [bug 57](bug-57-all-owners-stop-at-once.md), and breaks promise K3.

**How it shows.** Several owners' pods are unready when a rollback, `kubectl rollout restart` or a tool such as Argo CD changes them. All of those are stopped at once. They keep their last
copies, but puts are refused while fewer than R owners are live, and unpinned values may be evicted.

**The cause.** A DaemonSet's controller deletes every old pod that is unready, whatever `maxUnavailable` says. The chart can refuse only what goes through `helm upgrade`.

**Why it stays.** Bug 57's file says why neither readiness, `maxSurge` nor `OnDelete` mends it. A controller of our own could, and has not been tried.

**The test.** `test_a_restart_replaces_unready_owners_one_at_a_time`, in `tests/deploy`, is expected to fail.
