# Bug 59: in its caller's process, vLLM's reset waits for poolkv

**Found by** a review of the fix of bug 40.

**Open.** It is what remains of [bug 40](40-reset-during-a-save.md), and breaks promise V6. It gives no wrong answer.

**How it showed.** `reset_prefix_cache()` or `sleep()` returned only once the loads and saves had ended. A silent store made that the connector's `timeout`, and a stalled LMCache its `mq_timeout`, after which the reset failed.

**The cause.** `sleep()` discards the pages as soon as the reset returns, and nothing could take them from a transfer.

**The fix.** Each transfer has a `Loan` of its pages, which a reset recalls. On a device that waits for one copy to or from the staging buffer. In the host's memory the calls now go through a queue, and are interrupted. Loads are given up at once. The tier does the same. LMCache's transfers are [given up after three heartbeats](K20-a-stalled-lmcache-server.md).

**What stays.** The wait for saves. Release 0.2 answers a reset only once they have ended, and a trainer counts on a hit after it, as `reset_and_sleep` in the tests does. To give them up at once would lose the last request's blocks at every sleep. To copy them aside would take up to half of the cache's size, and the hit could still miss. To give them up after half a second of silence was built, and [taken back](765-a-reset-drops-saves.md).

**The cost.** On a CPU, and in the tier, each thread that moves pages has two more beside it, and each call a handoff. It was not measured.

**The tests.** `test_a_reset_in_the_callers_process_gives_a_stalled_load_up`, `test_a_call_that_waits_for_its_owner_lets_go_of_recalled_pages` and `test_a_sleep_in_the_callers_process_gives_a_stalled_load_up`. `test_a_reset_in_the_callers_process_does_not_wait_for_the_store` passes for a load, and is expected to fail for a save.
