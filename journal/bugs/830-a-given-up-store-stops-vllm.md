# Bug 830: beside a store that was given up, vLLM stopped all requests

**Found by** a check of [the fix of K20](K20-a-stalled-lmcache-server.md).

**How it showed.** While LMCache's server stalled, requests that outgrew the free pages were never preempted, and one that did not fit held up all behind it.

**The cause.** Two places knew only of loads that were given up. To them a store's pages would soon be free.

**The fix.** `will_free_pages` leaves such stores out, and admission goes by `kept_pages`.

**The cost.** None.

**The tests.** `test_running_requests_are_preempted_beside_a_given_up_store` and `test_a_request_that_does_not_fit_beside_it_holds_up_no_other`. The second also passed in its one run without the fix, so it proves little.
