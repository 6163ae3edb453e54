# Bug 511: one request's `lmcache.max_offload_tokens: 256.0` ended vLLM

**Found by** a check of the clients.

**How it showed.** The scheduler raised as it planned that request's store.

**The cause.** LMCache hands the client's value on unchecked, and we sliced by it.

**The fix.** A number is rounded down. With anything else the request stores nothing.

**The cost.** None.

**The tests.** `test_a_requests_limit_on_its_stores_ends_no_server`.
