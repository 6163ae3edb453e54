# Bug 914: the hit ratio counted a prefix's miss once, and its hit once a block

**Found by** trying the product as a new user.

**How it showed.** The status said 92% hits while vLLM counted 47%. With half of 64-block prompts new, it said 98.5%.

**The cause.** An owner counted a key as it handed over its result. A read of a prefix ends at its first gap, so the keys behind it were never counted.

**The fix.** The owner counts the rest of such a read as misses. The same script now shows 50.0%. No message changes, and a local hit never reaches that code.

**What was not chosen.** The client could send how many keys follow its batch, or count in shared memory. Both change a format, and a lookup has six batches under way, which would each count the same tail. So keys that the owner is never asked for stay uncounted: those of a `match` beyond the six batches of 1,024 under way, those of a `restore` beyond the batch with the gap, and those of an engine's lookup beyond the 4,096 with the gap.

**The test.** `test_each_block_behind_a_gap_counts_as_a_miss`. Its exact `match` passed before too.
