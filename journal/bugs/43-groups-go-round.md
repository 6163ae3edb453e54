# Bug 43: masters that were equally starved passed their groups round

**Found by** the review of 3b8f549 that tried it under load.

**Fixed** at the sixth attempt, which [traced the leases](../steady-masters.md) and not the handovers. That page has the limits that remain.

**How it showed.** Three masters, each on one core with twelve busy loops and under 300 owners, handed their 49 groups over 200 to 430 times in 40 s.

**The cause.** A starved master answers check-ins late, and its owners then count as out of its reach. A master that leads nothing has no such load, and
looks well. A leader that seemed cut off took any heir, even one that was held down, and the heir was then as starved as it had been.

**The fix.** A master that has been starved in the last three seconds does not take poor reach for a cut. It hands over, as for starvation, only if most of the
voters that answer it are steady. Two runs of the same case then had 16 handovers and none, on a busy machine where one run without the fix had 428.

**The tests.** `MastersThatStarveAlikeKeepTheirGroupsThoughCallersFindThemLate`, in node_test.cc, fails without the fix. `test_no_leader_changes_because_of_load`, in
tests/cluster/masters/test_starved_masters.py, runs the real case. It fails outright if the groups go round, and is an expected failure while any leader changes or owners are answered too late for their leases.

**The cost.** A starved leader keeps its groups while one of its two peers is held down or starved too.

**What the first fix broke.** A starved leader that really was cut off from every owner, or [from the root's leader](07-frozen-roster.md), kept its groups for as long as it
and one peer were starved. The excuse now ends after 30 s of poor reach without a break, so such a group may be out of service for that long, and under
lasting starvation a group may move that often. `StarvationDoesNotExcuseACutOffLeaderForEver` failed before, in both cases.

**The second fix.** We logged the reason for each handover, campaign and stepping down, with all masters on one core beside 4, 12 and 32 busy loops, and in three runs of the case above.

- As the 32 loops began, two masters handed over all their 33 groups in the same second. Each took both of its peers for steady, on what they had said before the load began. A peer's word now counts
  only if it answers a beat that was sent after the leader began to starve. `TheFirstMasterToNoticeThatAllAreStarvedKeepsItsGroups` failed before.
- A follower that had starved for 20 s campaigned with only 0.4 s of patience, since its own last ticks had been lucky. Its patience now also follows its debt.
  `AFollowerThatHasLongBeenStarvedOutwaitsItsLeadersStall` failed before. Such a follower takes up to 3 s longer to replace a dead leader.

Afterwards, five such floods on one core changed no leader, though two of them cost every owner leases. No leader stepped down in the traced runs. The real case's count can also include groups that are still going to their places after the masters' start.

**The third fix.** The independent check later saw 50 changes of leader in 10 s, with all masters on one core beside 12 busy loops. None had stalled or called an election: two handed over by themselves.
Their logs do not say why. But where most ticks are only a little late, a few lucky ones pay a small debt off, and a peer was steady from that instant. A starved leader now counts only peers that have not been kept waiting for 2 s.

In the unit tests' fleet, 100 minutes of five such loads had 69 handovers before. A wait of 1 s left 8, and one of 2 s left none. To overlook ticks that left a debt under 100 ms left 4, even with a wait of 5 s.
`AFewLuckyTicksDoNotMakeAStarvedMasterATransferTarget` failed before. On real processes we could not make it happen again, in 20 floods without the fix or in 20 with it, so we cannot say that this was the cause of what the check saw.
The cost is that a starved leader stays for up to 2 s longer after a peer's late tick.

**The fourth fix.** Under the benchmark's heavier load the real case had 161 handovers once, and 132 after hints had lightened that load again. Logged reasons showed leaders that did not count as starved at all: their consensus
threads ticked on time, and only their link threads were behind. A link thread now says when it has been 150 ms late. Keeping such a leader from heirs that are held down left 23 and 99 handovers.
Keeping it from any heir unless it is starved too, and not counting such a peer as well, left 16, 24 and none. `AnOverworkedLeaderKeepsItsGroupsThoughNotForEver` tests it.
The cost is that an overworked leader stays for up to 30 s, even if it is cut off too, or its peers have more cores.

**What is left.** A starved leader still hands over if most of its peers have had two good seconds, and so does one that owners find late before it counts as starved or overworked. A master that is not run for longer than its peers' patience cannot be told from a dead one, and is replaced. Owners also lose leases with no change of leader, whenever
a starved master takes over a second to answer a renewal. Only a longer lease would mend that, and every overwrite during a failure would wait for it, so we did not try one.
Nothing was tried against the leases that are lost at the full rate ([scaling](../scaling.md)).

**The fifth fix** is [lanes](../lanes.md#starved-masters), with link threads at the usual priority and laps that count recurring stalls. The test now first waits for the groups to go back to their places:
it had counted those moves as changes of leader. We took its mark away too soon: of ten runs in a row on five cores of a busy VM, six passed.
Two failed while other tests had the cores of the owners, with 82 changes of leader in one. Two failed for no reason that we found, with 691 of 900 links answered in time, and with one change of leader. So the mark is back.

**The seventh fix.** A leader that heard everything 400 to 700 ms late went on beating, so nobody campaigned, and stepped down only after a second without a lease. By then the owners' leases had ended.
It now hands over after 300 ms of such answers, if it has its cores and most of its peers are well. It tells the target to take over at once, since Raft would first wait for one more late answer.
`NodeTest.SuchALeaderHandsOverInTimeForTheOwnersLeases` shows it, on simulated links only. The cost: if all links between masters are that slow for that long, groups move where they had only paused.

**Still open.** Masters that are all run less often than a lease lasts cannot renew it. Nor may an owner serve on, since it cannot tell them from masters that are cut off from it, and are acknowledging an overwrite.
A longer lease only moves that line, and holds up every overwrite for as long whenever an owner dies. `test_masters_that_are_hardly_run_cost_no_lease` is expected to fail.
