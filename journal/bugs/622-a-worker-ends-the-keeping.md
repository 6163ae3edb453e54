# Bug 622: a worker that took the last descriptors ended the keeping of the pool

**Found by** a check of limits. For as long as that worker stayed, a crash dropped the pool, and no log said so.

**The cause.** Nobody checked the duplicates of its files that go to the keeper. The parcel could then never be sent.

**The fix.** Such a worker is refused, as it is if any other of its files cannot be had. A start fails likewise.

**The test** is `test_a_pool_is_kept_again_after_a_want_of_descriptors`.
