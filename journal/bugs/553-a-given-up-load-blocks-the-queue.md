# Bug 553: a load that was given up blocked later requests

**Found by** a check of the connectors.

**How it showed.** LMCache's server stalled in a load of 32 of 59 pages. Once that was given up, a request for one page got no answer until the server went on.

**The cause.** The fix of K20 keeps the old pages, so the request needs as many again. vLLM skips a request that awaits a load, but serves nobody behind one that does not fit.

**The fix.** While such pages are held, any waiting request that vLLM's allocator has refused is skipped until more pages are free than were then.

**The cost.** During such a stall, small requests overtake large ones.

**The test.** `test_requests_that_fit_are_served_after_a_load_was_given_up`.
