# Bug 43: masters that were equally starved passed their groups round

**Partly open.** The groups no longer go round, but a leader can still change under such a load, and every change ends the owners' leases on its shards.

**How it showed.** Three masters, each on one core with twelve busy loops and under 300 owners, handed their 49 groups over 200 to 430 times in 40 s.

**The cause.** A starved master answers check-ins late, and its owners then count as out of its reach. A master that leads nothing has no such load, and
looks well. A leader that seemed cut off took any heir, even one that was held down, and the heir was then as starved as it had been.

**The fix.** A master that has been starved in the last three seconds does not take poor reach for a cut. It hands over, as for starvation, only if most of the
voters that answer it are steady. Two runs of the same case then had 16 handovers and none, on a busy machine where one run without the fix had 428.

**The tests.** `MastersThatStarveAlikeKeepTheirGroupsThoughCallersFindThemLate`, in node_test.cc, fails without the fix. `test_no_leader_changes_because_of_load`, in
tests/regressions/test_starved_masters.py, runs the real case. It fails outright if the groups go round, and is an expected failure while any leader changes.

**The cost.** A starved leader keeps its groups while one of its two peers is held down or starved too.

**What the first fix broke.** A starved leader that really was cut off from every owner, or [from the root's leader](bug-07-frozen-roster.md), kept its groups for as long as it
and one peer were starved. The excuse now ends after 30 s of poor reach without a break, so such a group may be out of service for that long, and under
lasting starvation a group may move that often. `StarvationDoesNotExcuseACutOffLeaderForEver` failed before, in both cases.

**What is left.** A leader whose lease has lapsed for over a second still steps down, and its peers may for a moment both look steady. We have not traced which of
these moves the groups that still move. Nothing was tried against them, or against the leases that are lost at the full rate ([scaling](../docs/scaling.md)).
