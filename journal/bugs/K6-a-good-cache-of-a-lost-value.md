# Bug K6: a value was lost though a cache had it

**How it showed.** A review of the known issues found it admitted in the guarantees.

**The cause.** The last holder's `Disown` ended the value at once, and revoked the caches.

**The fix, and its cost.** `Rescues` holds that `Disown` back, and orders a repair of each owner that caches the value in turn, which checks its copy first. A cached key's `Disown`s are decided one by one, or two that came together would each seem not to be the last. No command changes, so it needs no format. If no cache answers, the loss is told up to 3 s later. A cache-only owner still declines, and a value whose holders are all dead is still lost.

**Test.** `test_a_cache_saves_a_value_whose_saved_copies_are_all_bad`.
