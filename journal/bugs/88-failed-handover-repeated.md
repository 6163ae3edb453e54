# Bug 88: a handover that failed was repeated for ever

**Found by** a check of the fix of [bug 79](79-heir-without-a-quorum.md).

**How it showed.** Of five masters, one took 900 ms for each sync, and another needed that one for a quorum. After an owner's restart, 7 to 16% of the keys took no put and no get.
With four masters, 400 ms of lag on two links of one master did the same.
No answer was wrong.

**Cause.** A disk that is slow, but not stalled, or a master behind a slow link, backs an heir, and then its vote comes too late. Nobody remembered that the handover had failed, so it was tried again a second later,
and no term was long enough to settle a fence.

**Fix.** A leader tells its heir that it is the heir, at every beat, whether or not that has caught up. If the heir then hears the leader of a later term before it has served, it holds itself down,
for 5 s at first and up to 320 s. It does not ask why it failed. Its promises say so, and thus every later leader knows, in every group. It is not lent a group for a laggard either.
A leader that must go, or is blocked, prefers any other heir. If all have failed, it serves for 5 s and then draws lots among them. One that is leaving, or has no disk, does not wait.
No rule of the lease has changed, and there is no new reason to hand over.

**Also weighed.** A record at the leader is lost when another master wins the election. Raft's own order to take over never reaches an heir whose disk is too slow to catch up.
A stricter limit on a backer's syncs would mend only this cause.

**Tests.** In partial_cuts_test.cc, `ATransferTargetWhoseVotesComeTooLateIsTriedEverMoreSeldom` and `ATransferTargetThatCatchesUpTooLateIsTriedEverMoreSeldom` fail without the fix: they count 34 and 20 handovers in a minute,
and 2 and 4 with it. The sabotage switch is `rest-failed-heirs`. No model has the rule, since it only chooses among safe handovers.
Two more tests there see to it that a leader which must go still gets an heir. On real processes, with the slow disk, no call failed any more, and no key waited for over 0.8 s.
With 48 shards there were 48 changes of leader in the first 30 s, and none in the next minute. Three masters, one with a slow disk, behave as they did before: that one was held down already.

**Cost.** There is one more message between masters, and a promise has one more field. A master whose handover failed by bad luck gets its groups 5 s later, and one that has failed often up to 320 s after
its fault is mended. A laggard that only it reaches waits as long. Each time a hold-down ends, the groups that are handed to it before the first failure is known still go without a leader for a moment.
