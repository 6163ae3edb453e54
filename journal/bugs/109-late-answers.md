# Bug 109: a steady stream of late answers passed for timely ones

**Found by** a check of the core, which delayed the packets between chosen nodes.

**How it showed.** In two ways, each with three masters and one fault.

- One master answered the owners 1.2 s late. No owner could hold a serving lease from it, yet it kept its shards. A third of the keys took no put, and no owner that started became ready.
- One master answered the other masters 400 ms late. The status said "Healthy." and that one more might fail. When another master was then stopped, no group had a leader.

**The cause.** Both judgments went by the gap between answers. Check-ins and beats go out without waiting, so their answers keep coming however late each is. But a lease counts from when it was asked for.

**The fix.** An answer counts only if a lease that rested on such answers would be unbroken. A check-in carries its time of sending, which the master returns, and the limit is 800 ms.
A leader already had the time of each beat that is answered, and the limit is 330 ms. The late leader now hands over as one that is cut off does, and the status names the late master in both cases.

One timely answer in a second is still enough. A master that stalls and then catches up is therefore judged as before, and the excuses of [bug 43](43-groups-go-round.md) still hold for one that starves.
That bug's own case had 0, 5, 14 and 16 handovers with this fix, and 1, 3 and 10 without, on a busy machine. Its masters now count as reaching almost no owner, where they counted a quarter.

**The tests.** `AMasterReachesOnlyTheOwnersThatItAnswersInTimeForALease`, `ALeaderDoesNotCountOnAVoterWhosePromisesComeTooLateForALease`, and test_late_masters.py on real processes.

**The cost.** Eight more bytes in each check-in and each answer. A fleet with a master so far away is no longer healthy, and `poolkv wait` does not pass.
