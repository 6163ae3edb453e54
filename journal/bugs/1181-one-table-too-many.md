# Bug 1181: one table too many costs an owner all of its tables

**Found by** tracing [the saves that 600 hosts had refused](../measuring-runs.md#why-saves-were-refused). Nothing is lost.

**How it showed.** After a fill of 17 million keys, 95% of the tables were loading, and no restore went without a master. The 24 owners had room for one and a half times their share.

**The cause.** An owner that outgrew its allowance dropped a table, and then declined every shard for ten minutes. So the leaders dismissed it from the tables that did fit, too. Those went to other owners, which overflowed in their turn.
[Bug 1180](1180-busy-leader-dismisses-mirrors.md) moved the first tables. We saw the end of that cascade, and infer its steps from the code.

**The fix.** Each renewal declines only its own shard, and only if the owner has no table of it. Tables that are still loading are dropped first.

**The test** is `MirrorTest.ATableTooManyCostsItNoOther`. None runs on real processes, where the least allowance takes 600,000 keys to fill. With both fixes, all 24 owners still had tables after the same fill, though only 1.2 of each shard's two were serving.
