# Bug 418: an owner that had not heard of a quota passed it

**Found by** a check of the masters, with one cut link to the root's leader.

**The cause.** Only the owner decided whether a pin needs a grant.

**The fix.** In format 12 the roster says which namespaces have a pin quota, and a shard answers `kOutdated` to a pin without a grant. The owner tries again until it has heard. `namespace set` waits for the shards too.

**The test.** `test_an_owner_that_has_not_heard_of_a_quota_does_not_pass_it`.
