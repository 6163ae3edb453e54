# Bug 2: a rolling upgrade lost pinned values

**Found by** the review of 3b8f549 that went through its admitted limits.

**How it showed.** With no fault, the chart's upgrade lost values whenever an owner's drain timed out.

**Cause.** `/readyz` meant only that an owner had its leases, so the DaemonSet stopped the next owner while the
last one's copies were still missing. That owner then left at its own timeout with values' last copies.

**Fix.**

- Each `Renewed` says whether the shard has all its copies, and an owner is ready only once every shard has said
  so. It is remembered for the life of the process. A new fleet has no values, and so is ready at once.
- An owner outstays its timeout while it has a value's last live copy (`owner/core/repair/graceful_stop`). With R = 1 this is the
  only protection.
- The systemd unit allows a day for that, and the pod a year. Both stalls are logged with their remedies, and a second signal is the way on.
- The DaemonSet's controller deletes every old pod that is unready at once, whatever `maxUnavailable` says. An outage of the masters
  during an upgrade would thus have stopped all owners together. The chart's probe now never takes readiness back.

**Tests.** `test_rolling_upgrades.py`, whose tests all fail on the old daemons; two in `tests/deploy/test_fleet.py`; and the simulator,
which catches `ready-when-whole` and `keep-last-copies` within five seeds.

**Cost.** An upgrade takes as long as its repairs do. With four owners and 2,000 values of 20 kB, a drain took 0.37 s as before,
and the successor was ready after 0.25 s instead of 0.16 (medians of four, on a busy machine). An owner that joins while
any value cannot be repaired serves, but is not ready. `Renewed` has a byte more.

**What failed.** Two versions tried to tell a fleet's shutdown from a fault, so that its last owners would end by themselves. The first left when the others were silent,
or the masters away for ten seconds. The second still left when it had heard from nobody for that long, or when [all others were leaving](57-all-owners-stop-at-once.md).
Nothing that an owner can see tells the two apart, so it no longer tries: it goes only on [another holder's word](../../spec/owners.md#stopping-an-owner), or at a second signal.
`test_rolling_upgrades.py` has a test for each case, which failed before.

That costs two new notes between owners, and a second signal for a fleet's last owners, or its only one. `poolkv down` kills, and is as quick as before. With a
`--drain-timeout` of zero, an owner waits up to 200 ms to ask.

The fault harness healed overlapping faults one by one, and so could wait for such an owner's end while the fault that kept it went on. Where there are other
faults of daemons or of the network, and the owner has logged that it stays, the harness now gives the second signal. Its pool counted as lost already.

At first an answer spoke for an owner, and not for each of its copies. That was [bug 64](64-an-answer-for-no-copy.md).
