# Bug 37: one put that waited for room blocked all of its host's puts

**Found by** the review of 3b8f549's clients and owners.

**How it showed.** While a put of 32 MiB waited 3 s for room between open slots, puts of 4 KiB were refused as "more writes
waiting than it can take".

**Cause.** It kept its share of the write window, which it filled alone.

**Fix.** The share of a block that waits for room counts only against requests with a block at least as large, which would have
to wait too. Simply to give the share up would let a burst fill every pool with reservations, which the window is there to
prevent. A put whose other holders have not answered in 300 ms counts as waiting too.

**Tests.** `test_a_put_that_waits_for_room_holds_up_no_smaller_one`, and `ABlockThatWaitsForRoomHoldsBackOnlyThoseAsLarge`.

**Cost.** Blocks of ever smaller sizes can together exceed the window while they wait.
