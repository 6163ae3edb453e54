# Bug 1180: a busy leader dismisses healthy mirrors

**Found by** tracing [the saves that 600 hosts had refused](../measuring-runs.md#why-saves-were-refused). Nothing is lost.

**How it showed.** With 130 synthetic owners and the masters short of cores, a third of all tables were loading within five seconds. No mirror was at fault. The loads were more work for the same leaders.

**The cause.** A mirror was dismissed after three reviews at which it lagged by over 100 ms, if its partner had not at the last. A leader that reads its links late makes both lag alike, and around 100 ms one of them soon misses a strike by chance.

**The fix.** It must also lag by 100 ms more than that partner. So a mirror that is 150 ms late beside one that is 90 ms late now stays, and delays its shard's overwrites by the difference.

**The test** is `MirrorChoiceTest.MirrorsThatLagNearlyAlikeAreBothKept`. None runs on real processes, since that would have to starve the masters by a measured amount.
