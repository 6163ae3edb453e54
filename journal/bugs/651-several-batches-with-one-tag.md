# Bug 651: an idle fleet refused several batches with one tag

**Found by** a reading of the fix of bug 439.

**How it showed.** Three clients each put 10,000 keys of one shard, and 9,328 were refused.

**Cause.** Each batch keeps 2,048 writes under way, and an owner allowed 4,096 for a shard, however fast that decided them.

**Fix.** That limit now holds only for a shard that is failing over. One that serves may have 32,768. Writes are still refused once the oldest has queued for a second, which is overload.

**Test.** `test_several_batches_with_one_tag_are_not_refused`.

**Cost.** A slow shard can collect more writes in that second.
