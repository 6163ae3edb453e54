# Bug 1081: an owner paced its frames by round trips from a past fault

**Found by** the simulator: `--zones`, seed 20008, just after it had got [its checks of mirrors](../checking-mirrors.md).

**How it showed.** One owner's reads waited 10 to 45 ms for room, 25 s after the last fault. The p99 of all reads was 31 ms, and not 4. No answer was wrong. The first guess was that evictions waited for mirrors. They did not: every lookup of that owner took the 3 ms after which it turns to the mirrors, so its link to the leader was slow.

**The cause.** The fleet had one leader, and then the usual round trip is the median of all masters'. A quorum read during a cut had measured 115 ms to three idle ones, and nothing measured them again. So the owner kept its frames 50 ms apart for good, to a leader that answered in 1 ms. 0.3 has the same rule.

**The fix.** Idle masters count only if they are quicker than the lone leader. With that switched on once the faults are over, the seed has a p99 of 3.6 ms.

**The test.** `ALoneLeader.IsNotJudgedByWhatIdleMastersOnceTook`.
