# Bug 1082: news of a repair waited for the mirrors, and a stop took a last copy along

**Found by** the simulator: `--clears --kept-pools`, seed 300225, after some 6,000 seeds with mirrors had passed. It was never released.

**How it showed.** A value was repaired from a drained owner to another, which then died. The value's second holder was told to stop. It still had the old record, so it asked the drained owner, which was cut off and had not heard of its dismissal. That one vouched for its copy, and the holder went with the last one that the record named.

**The cause.** A holder that stops counts on its record once it has a lease that it asked for after the signal, since every change travels ahead of the next renewal. With mirrors, the answer to every write waited until a mirror had confirmed it, and the `Saved` to the other holders was part of that answer. Both mirrors were silent, so renewals passed it for up to a lease. The mirrors' model has no holders, and the model of stops has no mirrors.

**The fix.** Only the writer waits. The holders of a value that was there before are told at once. Those of a new value have no record yet that could be old.

**The test.** `MirrorFeedsTest.NoRenewalPassesTheNewsOfAHolder`, with the switch `tell-holders-at-once`. With the fix switched on at the start of that scene, the seed passes. It has no test on real processes.

**What was left.** `Saved` also waits while its key is unsettled, as in 0.3. A holder can have a grant on such a key in a new leader's first second, from the sums. That is [bug 1140](1140-news-of-a-key-in-doubt.md).
