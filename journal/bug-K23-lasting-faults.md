# Bug K23: four lasting faults that nothing got round

**Found by** a reader of the journal, which admitted each. The first two are fixed, and the others are **open**.

**A few owners cannot reach a leader.** It kept its shards unless a quarter of the owners would gain, so one owner of six went unserved for as long as its link was down. A leader now also hands over if for 25 s it reaches fewer
owners than a quorum of its voters does, and gets nothing back meanwhile. We compare with a quorum and not with the best, or one bad host could heap a large fleet's load on one master. A master that is short of cores is exempt,
since it loses owners by being late. The cost is one handover of its groups. An owner that reaches only a minority of the masters may still go unserved, as may some where each master is cut off from other owners.
The tests are `test_one_owner_of_six_is_served_again_though_it_stays_cut_off_from_the_leader` and `NodeTest.ALeaderGivesWayInTheEndThoughOnlyOneCallerCannotReachIt`.

**A successor behind a very slow link.** Six chunks of up to 256 KiB were on the way at once, so below about 0.6 Mbit/s a stream was given up before its first had come. From format 12 on, chunks travel in pieces of 16 KiB,
in a window that grows while they take under a second and shrinks otherwise. That costs each snapshot a few round trips. The test is `test_a_successor_behind_a_slow_link_catches_up`, at 400 kbit/s.

**An owner that sleeps through 8,192 leaders** stops that group until it is restarted. A history that has forgotten a term span cannot tell it from a false one, and [to believe it gave wrong answers](bug-95-forgotten-reigns.md).
To forget none needs a list without bound, outside the snapshot's header and the relayed roster. We did not build that. The test is `test_an_owner_may_sleep_through_any_number_of_leaders`.

**Nothing restarts a daemon that hangs.** A watchdog cannot tell a hang from a pause. It would turn a pause of most masters into [a roll call](bug-543-a-needed-master-goes-in-a-pause.md), and one of owners without
keepers into a loss, so it would have to ask the fleet first. We did not build that. The test, `test_something_would_restart_a_daemon_that_hangs`, only reads the unit and the chart.

**A check that was lost.** 5,000 seeds no longer catch the switch `store-with-lease`, so it has left the simulator's list. The guess is that a leader now gives way before
a cut-off owner's copies can leak. It needs a unit test.
