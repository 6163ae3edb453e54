# Bug 420: a put after a removal was refused

**Found by** a check of the masters: such puts "timed out" at once.

**The cause.** The owner still had the removed id, which the shard refuses.

**The fix.** That refusal has an outcome of its own, `kOutdated`, on which the owner binds the put anew.

**What failed.** Repeating every put that had `kTimedOut` also delayed the prompt refusal by a shard that has not heard of the upgrade.

**The test.** `test_a_put_just_after_a_removal_is_saved`.
