# Bug 722: a keeper lingered for a minute with no pool

**Found by** a check of the operator's tools, under systemd. Stopping the owner and then its keeper took 60 s.

**The cause.** An owner that gave its pool up cleared the keeper, but left it a new receipt. A keeper lingers for any parcel.

**The fix.** The receipt is deposited only while there is a pool for it to vouch for.

**The test.** `test_a_keeper_that_is_not_needed_goes_at_once`.
