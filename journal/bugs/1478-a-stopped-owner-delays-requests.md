# Bug 1478: a stopped owner delayed every request's first token

**Found by** a tester who ran a fleet by the manual.

**How it showed.** With its owner stopped, a server's first tokens took 535 ms in place of 40, for each request that came over a second after the last.

**The cause.** After a failure the backend rested for a second, and then spent a real request's whole deadline on the next try.

**The fix.** It rests until a thread's probe has been answered. A probe looks up a random key, so one shard's outage does not keep the others' blocks away. That thread also asks again for a namespace that was refused, which had its own timer.

**The cost.** The request that first meets an outage still waits for its deadline. Hits return up to a second after the store does, also for an engine that started without its owner.

**The test.** `test_no_request_asks_an_owner_that_is_away_until_it_is_back`
