# Bug 56: a master did not catch up while its link to another stayed down

**Found by** the simulator.

**How it showed.** The simulator's seeds 97102333 and 97105489 failed at 8aac36b. In both, a master was replaced, the link between two others was cut and left so,
and 40 s later one of those had not caught up.

**Cause.** The root had yet to take the former master's vote away when the link was cut. The master at one end came to lead it, and made that change. The one at the other
end heard from the third that it had missed a change, but only a leader can bring a replica up to date, and nothing made this one give way. The replacement is not needed:
a master that merely restarts with such a link down got no floor in the groups that the other end led. It was never ready, and when that other master died, those groups stopped, though two of three masters ran.

**Fix.** A replica that lags says so to every master that it hears, and voters pass that on with their promises. If for 3 s a voter is in touch with a laggard and the leader is not, the
leader lends it the group. It comes back once the laggard has caught up. See `consensus/leadership/lagging_replicas.h`.

**Tests.** `LaggingReplicaTest` in node_test.cc has a restart, a missed change and a new member, with the link down each way. `test_a_master_catches_up_though_its_link_to_another_stays_down`, in
test_cut_links.py, fails on the old daemons. It replaces the test that ran the two seeds, since any change to a core gives those another course. The simulator now also restarts a master at one end of its cut link,
and catches `lend-to-laggards`.

**Cost.** The groups concerned change leader twice. A promise has one more field, and there is one more message between masters.

**What the fix broke.** A starved borrower gave the group back at once, as any starved leader does, and was lent it again 3 s later. In one run of the unit tests' fleet a shard changed
leader 52 times in 90 s, and the laggard never caught up. Only a leader that cannot serve at all now leaves a laggard that its heir does not reach. So a starved one keeps
its groups for as long as it alone can help. `AStarvedTargetKeepsTheGroupUntilTheLaggingReplicaHasCaughtUp` failed before.

A voter that gets fewer than about thirteen ticks a second speaks to the laggard too seldom to count as in touch, and is lent nothing. If no other reaches the laggard, it waits.
