# Bug K47: a lone request blocked vLLM's scheduler, and a test allowed for it

**Found by** a reading of the promises.

**How it showed.** The scheduler is promised never to wait for poolkv. An engine with one request waited up to 10 ms a step for its lookup, and as long for its load. The test of bug 59 had been loosened to match.

**The cause.** It was built on purpose, [for latency](../vllm-waits.md#where-the-milliseconds-go).

**The fix.** Both waits are gone, and so is the test's allowance.

**The cost.** By the trials of that time, about 3 ms of a lone miss's first token, and 5 ms of a lone hit's. It was not measured again.

**The tests.** `test_no_step_waits_for_the_store_even_for_a_lone_request`.
