# Bug 2: a rolling upgrade lost pinned values

**How it showed.** With no fault, the chart's upgrade lost values whenever an owner's drain timed out.

**Cause.** `/readyz` meant only that an owner had its leases, so the DaemonSet stopped the next owner while the
last one's copies were still missing. That owner then left at its own timeout with values' last copies.

**Fix.**

- Each `Renewed` says whether the shard has all its copies, and an owner is ready only once every shard has said
  so. It is remembered for the life of the process. A new fleet has no values, and so is ready at once.
- An owner outstays its timeout while it has a value's last live copy (`owner/core/cluster/departure`). With R = 1 this is the
  only protection. It first waits for the root to record its leaving, so that of two holders that stop at once, one knows of the other.
- The pod and the systemd unit allow a day for that. Both stalls are logged with their remedies, and a second signal is the way on.
- The DaemonSet's controller deletes every old pod that is unready at once, whatever `maxUnavailable` says. An outage of the masters
  during an upgrade would thus have stopped all owners together. The chart's probe now never takes readiness back.

**Tests.** `test_rolling_upgrades.py`, whose tests all fail on the old daemons; two in `tests/deploy/test_fleet.py`; and the simulator,
which catches `ready-when-whole` and `keep-last-copies` within five seeds.

**Cost.** An upgrade takes as long as its repairs do. With four owners and 2,000 values of 20 kB, a drain took 0.37 s as before,
and the successor was ready after 0.25 s instead of 0.16 (medians of four, on a busy machine). An owner that joins while
any value cannot be repaired serves, but is not ready. `Renewed` has a byte more.

**What the first fix missed.** It took passing faults for a fleet's shutdown. An owner left with its last copies at once if the others
were merely silent, and at its timeout if their shard had been out of reach for ten seconds, or if it had itself stood still that long.
It now waits for any owner that is not leaving, and for the masters while such an owner answers its probes, and it counts only time in which it ran.
`test_rolling_upgrades.py` has a test for each of the three, which failed before that.
`Probe` has a byte more, and the last owners of a fleet that has a dead one wait until that is removed, or the masters are stopped.

The fault harness healed overlapping faults one by one, and so could wait for such an owner's end while the fault that kept it went on. Where there are other
faults, and the owner has logged that it stays, the harness now gives the second signal. Its pool counted as lost already.

**What is left.** An owner still goes with last copies, and logs an error, if all others are leaving, or if it has heard from no shard and from neither of
the two owners that it probes for ten seconds. It cannot tell that from a shutdown.
`test_an_owner_stays_with_its_last_copies_while_it_is_cut_off_from_all_others` shows the second case, and is expected to fail.
