# Bug 1519: an abort of a request for LMCache's statistics ended vLLM

**Found by** a tester of the clients and connectors, on whole servers.

**How it showed.** A request with `cached_token_stats` was still queued when its client went away.

**The cause.** LMCache asserts that it has a record of a request that ends, and makes one only at the first lookup.

**The fix.** The connector makes that record if there is none.

**The test.** The end of `test_running_requests_can_be_reset_during_a_load_in_the_callers_process`.
