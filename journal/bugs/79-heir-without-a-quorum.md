# Bug 79: a master that could not be elected was handed its groups again and again

**Found by** a check of the core, under load with seven masters and random lasting cuts.

**How it showed.** One of four masters or more kept its link to the root's leader, but reached no quorum. Leaders then changed 25 to 187 times in 40 s. If an owner restarted meanwhile,
2 to 13% of the keys took no put and no get for as long as the cut lasted. No answer was wrong.

**Cause.** A leader judged its heir by the link between the two of them. The heir's campaign deposed it and failed, it was elected again, and a second later it tried again.
A new leader waits a little over a second before it settles a fence, so none of those terms was long enough.

**Fix.** Each replica now knows whether it could be elected, and could commit. Twice a second it already told its history to every master. Those that have reached their floor, accept that history
and have a working disk now reply that they *back* it. A promise says whether a quorum has done so in the last three rounds, and no leader hands a group to a voter without one, for any reason.
See `consensus/election/reachable_voters.h`. The wait for a fence is as it was.

**Also weighed.** The list of a master's links says nothing of a peer whose disk is full, or that has yet to rejoin. To hold an heir down after a failed handover would still depose a sound leader
each time that ran out, and a borrower is chosen even while it is held down. It proved to be needed as well: see [bug 88](88-failed-handover-repeated.md).

**Tests.** `PartialCutTest`, in partial_cuts_test.cc, has four, five and seven masters, cuts in one direction, a quorum that needs a laggard, and a leader that is told to stop.
`test_shards_serve_while_a_master_reaches_the_roots_leader_but_no_quorum`, in test_partial_cuts.py, fails on the old daemons.

**Cost.** There is one more message between masters, of a few bytes, and a promise has one more field. For up to 1.5 s after a cut an heir may still count on those that it has lost, so one handover can still fail.
