# Bug 128: an owner outstays its drain timeout

**Found by** a reading of [the list of promises](../../tests/promises.md) against the code.

**Closed: this is what is promised.** It is the price of the fix of [bug 2](02-upgrade-loses-values.md). Promise O5 was wrong, and now says so.

**How it shows.** An owner is told to stop while it has a value's last copy, and no other machine can take that. It runs on beyond its `drain_timeout`, and logs why, until the value
has moved or a second signal comes. A reboot or an upgrade waits for it.

**Why it stays.** The value cannot be moved in time, so the owner can only stay or lose it. At 3b8f549 it went, and upgrades lost pinned values. Two versions that
went when the fleet seemed to be shut down lost values too, as bug 2's file tells.

**The tests.** `test_an_owner_outstays_its_timeout_until_its_last_copies_have_moved`, and for the other half `test_an_owner_without_a_last_copy_does_not_wait_until_its_values_have_moved`.
