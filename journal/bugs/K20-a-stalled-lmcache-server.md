# Bug K20: a stalled LMCache server held a request without limit

**Found by** a reading of the documents.

**How it showed.** A request whose load had begun waited for as long as LMCache's server stalled, and for ever if it had died behind a proxy.

**The cause.** The server may yet write to the load's pages, and the request was tied to them.

**The fix.** After three heartbeats the scheduler takes its own reference to those pages, and tells vLLM that the load has failed. The request computes in others. The pages are freed when the true report comes.

Pauses and resets still waited for those pages, and for a stalled store's. Now a store is given up too. A reset only forgets hashes, so such pages are lent to vLLM for that one call, and taken back before it can hand any out. A pause no longer asks LMCache's server to clear its chunks, none of which can be stale.

Only the calls that take the memory away still wait, such as a sleep: a store would otherwise save whatever lay there, and nothing can make another process stop copying. After three heartbeats they fail, and say why.

They had waited for `mq_timeout`, 300 s by default, as had a lookup, a clear, and [an `engine_driven` transfer inside a step](1432-a-crash-of-lmcache-ends-vllm.md). All now have that one patience. A clear waits on a thread, as those of poolkv's own connector do, while the engine serves.

**The cost.** A sound load that takes over 30 s is computed as well, and such a store may end after a reset. A paused engine answers no other call while its sleep waits.

**The tests.** `test_a_stalled_load_is_recomputed_in_other_pages`, `test_a_reset_does_not_wait_for_a_load_that_was_given_up`, `test_pages_are_not_reused_while_it_may_still_copy_them`, `test_a_clear_fails_and_they_are_free_again_once_it_has_died` and `test_only_a_sleep_waits_for_a_stalled_load_in_the_callers_process`.
