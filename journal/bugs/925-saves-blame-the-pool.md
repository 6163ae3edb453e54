# Bug 925: without a quorum, saves are told to use a larger pool

**How it shows.** Pools are always full, and nothing is evicted without a quorum. So writes were told to release views, delete pins or use a larger `--pool`.

**The cause.** Every failure to find room had one outcome.

**The fix.** With the sign of [bug 922](922-calls-wait-without-a-quorum.md), a `save` is refused before it looks for room, and a put that finds none names the quorum.

**The test.** `test_calls_give_up_and_name_the_reason`.
