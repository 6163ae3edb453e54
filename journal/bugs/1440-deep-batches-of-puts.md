# Bug 1440: deep batches of puts collapsed the fleet

**Found by** a tester of the limits.

**How it showed.** 12 hosts on 4 cores saved about 60,000 small values a second. With 16 threads each and batches of 1,024 they saved 900 to 2,000.

**The cause.** A slot ceased to count in the credit after 100 ms, and its commit then began at once. So a slow host had 15,000 puts under way.
All were late, and each reminded its targets and asked for more.

**The fix.** The commit of a slot that has ceased to count waits for credit again, ahead of the line. A reminder, and the rival that it may bring, are free
only for a target that has stored nothing since the last one, and is a copy's first. All others draw on a budget that new puts fill, and time does not.
Lent links that are given up as silent draw on such a budget too.

One run each, on a crowded machine. The first row had 8 hosts on 2 cores.

| Draft | Saved a second | With shallow batches | Pulls for each |
|---|---|---|---|
| Only second rivals are rationed | 376 | 21,043 | 56 |
| Reminders are too | 689 | 55,879 | 45 |
| And overdue slots wait for what is being sent | 4,966 | 27,415 | 6.1 |
| And for puts whose targets are silent | 11,472 | 29,315 | 2.3 |

**What is left.** The rate is still under half of the best, and the batches time out in line. A target whose pull has timed out is replaced for free, and a put that
awaits its shard still returns its credit after 250 ms.

**The cost.** A commit of slots that were open for long may wait behind other puts. Once a budget is spent, a put passes a second dead target only when that is called
silent, and a loan waits 400 ms for a holder that has stopped.

**The tests.** `Credit.ASlotThatHasCeasedToCountWaitsAgainAtItsCommit`, `Rivals.FurtherOnesAreRationed` and `DirectReads.GrowPatientOnceManyHoldersHaveBeenSilent`.
