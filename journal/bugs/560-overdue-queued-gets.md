# Bug 560: a burst of queued hits overran its timeout

**Found by** a check of the clients.

**How it showed.** The last of 5,000 queued gets of 32 MiB, with a timeout of 50 ms, ended after 2.6 to 4.3 s.

**Cause.** `get` verified a local hit with no deadline. And each overdue call may copy 4 MiB, which adds up along a line.

**Fix.** `get` verifies under its deadline if the value is over 4 MiB or no time is left. A queued call that begins over 50 ms late may copy only 64 KiB. That burst ended after 0.13 s.

**Test.** `test_queued_gets_that_are_long_overdue_verify_nothing`.

**Cost.** Such gets give `Retry` where they gave a late view.
