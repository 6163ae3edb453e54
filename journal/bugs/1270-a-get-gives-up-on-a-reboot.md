# Bug 1270: a get gives up while its only holder restarts

**How it shows.** `test_a_retired_owner_takes_no_last_copy_along` failed in 4 runs of 24 on crowded cores. A get with a timeout of 60 s ended in `Retry` after 2 s, just as the holder came back. Nothing was lost.

**The cause.** A get gave up once fetches of one value had failed for 2 s. That limit is for holders that are there and cannot deliver. But it also ran while all holders were away, for which [the specification](../../spec/owners.md) says that a get waits. On an idle machine a restart takes less.

**The fix, and its cost.** Those 2 s begin anew at each failure while all holders are away. So a get of such a value takes its whole timeout if none returns, and goes on looking the key up meanwhile. Restores still stop at once.

**The test.** `test_a_get_waits_for_a_holder_that_restarts_slowly`.
