# Bug 1131: an owner that had not heard of the finish saved what the mirrors would miss

**Found by** [a review](../review-of-mirrors.md), and then shown on real processes. It was never released.

**How it showed.** One owner heard nothing from the root's leader during `poolkv upgrade finish`. Both mirrors of a shard were then cut from the masters, so another host's put was applied, but not acknowledged. The first owner's `save` of that key found the value and was acknowledged. An inexact `match` on a third host missed it, in three runs of three. Nothing was lost, and exact reads found it.

**The cause.** As for [bug 1130](1130-mirrors-before-the-format.md), an owner took its own format for the shards'. A leader of 0.3 cannot say that a value is covered, so a save asked for that only from format 13 on.

**What failed.** Asking for it as well once the shard's lineup is known. The test still failed three times of three: an owner that is cut from a shard's leader has no lineup, and takes a quorum's answer. To raise the owner's format at the first lineup would fail in the same way.

**The fix.** A save does without it only while the owner has format 12 and is linked to a master of 0.3, which shows that the upgrade is not finished.

**The cost.** Once all masters run 0.4, a save that finds a value waits for the shard's leader, as it does after the finish.

**The test.** `test_its_save_counts_on_no_value_that_the_mirrors_would_miss`.
