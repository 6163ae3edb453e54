# Bug K23: four lasting faults that nothing got round

**Found by** a reading of the journal, which admitted each. All four are fixed, but for [one case](#an-owner-that-reaches-only-a-minority) of the first, and for owners in the last.

**A few owners cannot reach a leader.** It kept its shards unless a quarter of the owners would gain, so one owner of six went unserved for as long as its link was down. A leader now also hands over if for 25 s it reaches fewer
owners than a quorum of its voters does, and gets nothing back meanwhile. We compare with a quorum and not with the best, or one bad host could heap a large fleet's load on one master. A master that is short of cores is exempt,
since it loses owners by being late. The cost is one handover of its groups.
The tests are `test_one_owner_of_six_is_served_again_though_it_stays_cut_off_from_the_leader` and `NodeTest.ALeaderGivesWayInTheEndThoughOnlyOneCallerCannotReachIt`.

**A successor behind a very slow link.** Six chunks of up to 256 KiB were on the way at once, so below about 0.6 Mbit/s a stream was given up before its first had come. From format 12 on, chunks travel in pieces of 16 KiB,
in a window that grows while they take under a second and shrinks otherwise. That costs each snapshot a few round trips. The test is `test_a_successor_behind_a_slow_link_catches_up`, at 400 kbit/s.

**An owner that slept through 8,192 leaders** stopped that group. A history that has forgotten a term span cannot tell it from a false one, and [to believe it gave wrong answers](95-forgotten-reigns.md).
Now none is forgotten. From format 12 on, those that do not fit a snapshot's header follow it in chunks. A relayed roster still has only the latest, and its reader takes the rest from its own replica.
That costs 32 bytes for each leader that writes, in memory and in every snapshot: 17 MB for a group that changes its leader each minute for a year. To keep only those that owners may still name would need their word in the log,
and would miss an owner that comes back on an old disk. `LongHistoryTest` has 8,692 leaders on simulated machines. It fails at the owner's return if its fleet stays in an older format.

**Nothing restarted a daemon that hung.** systemd's watchdog and a liveness probe cannot tell a hang from a pause, which they would turn into [a roll call](543-a-needed-master-goes-in-a-pause.md), and
[a stranger can fail a probe](48-strangers-fail-probes.md). A thread in the daemon can tell, since it counts only its own turns. After `--hang-timeout`, a minute, without a turn of the main thread it ends the process with status 1,
which the units and the kubelet answer with a restart. Only masters have it. For owners it lost values in three ways ([770](770-a-watchdog-beside-a-restarted-keeper.md), [773](773-a-watchdog-undoes-a-fence.md), [804](804-a-second-restart-undoes-a-fence.md)), so we took it out, and that case is **open**.
Only the main thread is watched, and a process that is stopped as a whole is left alone. The cost is a thread, and a roll call if most masters hang for a minute.
The tests are in `test_hung_daemons.py`. They replace one that only looked for `WatchdogSec` and `livenessProbe`.

## An owner that reaches only a minority

This is **open**. Its writes to shards whose leaders it cannot reach are refused. No answer is wrong, and other owners are served.

No choice of leaders mends it: two owners may each reach another master, and with more masters than a shard has voters, the one that is reached may have no vote. To follow a single owner would also heap a whole fleet's load on one master.
So only a relay would, through a master or another owner. Masters know an owner by its link, for its name, its leases and its word in a roll call, so that would be a tunnel with a protocol of its own. We did not build it.
The test is `test_an_owner_that_reaches_only_one_master_is_served`.
