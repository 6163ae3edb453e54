# Bug 48: a stranger could make Kubernetes kill every owner

**Found by** the review of 3b8f549's security.

**How it showed.** 600 recorded TLS hellos a second, sent to an owner's HTTP port, made six liveness probes of six fail. On all owners at once, that loses every value.

**The cause.** The chart's liveness and startup probes went to a port that strangers can reach, and each hello could ask for P-384, which costs 3 ms.

**The fix.** The chart no longer has a probe that kills. `/healthz` only ever showed that one idle thread was running, and a hung owner is already dealt with: it
counts as silent, and its values are repaired. What remains is readiness, which for an owner [never goes back](../../docs/operating/kubernetes.md), so a flood can at most stall an upgrade.
Daemons also no longer offer P-384. That alone lets the probes pass under the flood above, but a larger flood would fail them again.

**The tests.** `test_no_probe_that_a_stranger_could_fail_kills_a_pod` and `test_a_stranger_cannot_choose_a_costly_curve`, in tests/cluster/security/test_strangers.py. Both fail at 3b8f549.

**The cost.** A daemon whose whole process hangs is not restarted until somebody deletes its pod.

**Not chosen.** A private socket with a command to probe it would have kept that restart, at the price of one more thread, flag and subcommand.
