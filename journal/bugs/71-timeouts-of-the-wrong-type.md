# Bug 71: a timeout of the wrong type ended vLLM at its first long request

**Found by** a check of the clients and connectors.

**How it showed.** With `"timeout": null` or `"lookup_timeout": "0.5"`, a server started and passed its health check. The first request with a whole chunk then
ended it with a `TypeError`.

**The cause.** Nothing looked at those settings until a deadline was computed from them. By reading, `"chunk_tokens": 256.0` was as late to fail, and
`"namespace": null` silently meant a namespace called `None`.

**The fix.** `BlockCache`, which every engine's backend builds at its start, refuses a timeout that is not a number above 0 and a namespace that is not a string. The
connector refuses a `chunk_tokens` that is not an integer. Each error names the setting and its value.

**The tests.** `test_a_timeout_that_is_no_length_of_time_is_refused_at_the_start`, and the two tests beside it in tests/integrations/test_vllm_connector.py. They
fail without the fix.

**A remainder.** An integer too large for a float, such as `10**400`, passed that check and failed at the first lookup. A timeout now counts as a year at most, as it does for
the client. `test_a_timeout_may_be_of_any_length` shows it.

**The cost.** A namespace that was written as a number now needs quotes, and keeps its blocks. A timeout of 0, which made everything a miss, is refused.
