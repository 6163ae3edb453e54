# Bug 1080: a reader forgot how long it had waited for a stopped holder

**Found by** the simulator: `--zones --upgrade`, seed 121000011, at 804129f5 and at ed1919ab.

**How it showed.** After a zone was stopped, the p99 of reads went from 3.9 to 12.1 ms, where three times is allowed. No answer was wrong.

**The cause.** The holder that was left claimed a backlog worth 12 ms. So a reader gave the stopped holder those 12 ms, which is right once. But it counted the silence from the *end* of that wait, and so charged the stopped holder only the least suspicion, 2 ms. That holder still ranked first, and the next read waited again. Three readers and three stopped holders made 19 such waits in 1,400 reads.

**The fix.** A silence counts from the ask. With the fix switched on just before the zone stops, the same seed has a p99 of 4.8 ms.

**The test.** `PeersBacklogs.AHolderThatWasWaitedForInVainGivesWayToASlowOne`. It has none on real processes, where it would have to assert on speed.
