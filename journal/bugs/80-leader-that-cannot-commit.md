# Bug 80: a leader that could not commit kept its groups

**Found by** a check of the core.

**How it showed.** Of five masters, one had a full disk, and a leader was cut off from two others. A quarter of the keys took no put, and no owner could join, though three masters were well and linked.
Gets went on, and no answer was wrong.

**Cause.** A follower whose disk has stalled still promises, so the leader kept its lease. Its one sound follower was bound by its own promises, so the other two could elect nobody.

**Fix.** A promise says whether the follower's disk works. A leader whose lease has rested for 2 s on a disk that does not, its own included, hands the group to any voter that
[a quorum backs](79-heir-without-a-quorum.md), and is held down. It does so before its first commit too. If there is no such voter it stays, since it can still answer lookups.

**Also weighed.** If a stalled follower promised nothing, three masters with one dead and one full disk would stop answering lookups too. A timer on the commit index cannot tell this from starved masters
([bug 43](43-groups-go-round.md)), or from a follower that is taking in a long snapshot, which each new leader would begin again. The rule that we chose cannot fire unless some disk has stalled.

**Tests.** `ALeaderWhoseQuorumNeedsAFullDiskGivesWay` and `ALeaderWhoseFirstCommitNeedsAFullDiskGivesWay`, in partial_cuts_test.cc, and `test_a_leader_whose_quorum_needs_a_full_disk_gives_way`,
in test_partial_cuts.py, fail without the fix. Two more unit tests see to it that a leader stays where no other could commit, and where all are starved.

**Cost.** A promise has one more field. Such a leader's groups take no write for 2 to 3 s.
