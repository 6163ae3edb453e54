# Bug 59: in its caller's process, vLLM's reset waits for poolkv

**Found by** a review of the fix of bug 40.

**Open.** It is what remains of [bug 40](bug-40-reset-during-a-save.md), and breaks promise V6. It gives no wrong answer.

**How it shows.** `reset_prefix_cache()` or `sleep()` returns only once the loads and saves that are under way have ended. A silent store makes that the
connector's `timeout`, two seconds by default. With LMCache it is as long as that server stalls, up to its `mq_timeout`, after which the reset fails.

**The cause.** `sleep()` discards the pages as soon as the reset returns, so no thread may still be copying them. A server answers late and goes on stepping,
but this engine has no loop, and its call must return the outcome.

**Why it stays.** There are two other ways, and neither was built. Interrupting the transfers would lose the last request's blocks at every sleep, even in a healthy
fleet, and cannot stop LMCache's server. Copying their pages aside would take up to half of the KV cache's size in the host's memory. The wait is bounded, and such
an engine serves nobody during a call, so it is the least harm. Copies would also let saves end after the reset, where release 0.2 says that it is answered
only once they have ended: a trainer could no longer count on a hit, or on a clear being final.

**The test.** `test_a_reset_in_the_callers_process_does_not_wait_for_the_store` in tests/integrations/test_vllm_resets.py, which is expected to fail.
