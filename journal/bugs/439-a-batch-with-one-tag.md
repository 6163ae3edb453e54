# Bug 439: an idle fleet refused much of a batch with one tag

**Found by** a check of the masters.

**How it showed.** Thousands of 20,000 puts were refused as overloaded.

**Cause.** The client sent more than the 4,096 undecided writes that an owner allows for one shard.

**Fix.** A batch waits for its oldest commit while it would have over 2,048 unanswered writes to one shard. To repeat refused writes would have reordered those of one key.

**Test.** `test_a_long_batch_with_one_tag_waits_for_its_shard`.

**Cost.** A batch with that many writes to a silent shard waits there, and its later keys with it. Three such batches to one shard at once were [bug 651](651-several-batches-with-one-tag.md).
