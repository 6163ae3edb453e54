# Bug K20: a stalled LMCache server held a request without limit

**Found by** a reader of the documents.

**How it showed.** A request whose load had begun waited for as long as LMCache's server stalled, and for ever if it had died behind a proxy.

**The cause.** The server may yet write to the load's pages, and the request was tied to them.

**The fix.** After three heartbeats the scheduler takes its own reference to those pages, and tells vLLM that the load has failed. The request computes in others. The pages are freed when the true report comes.

**What stays.** A pause or a reset still waits for those pages, since vLLM would hand them out again or unmap them, and nothing can make another process stop writing. So does a request that needs their room.
With `engine_driven` transfers, LMCache's own code waits for its server inside a step, for up to `mq_timeout`.

**The cost.** A sound load that takes over 30 s is computed as well.

**The tests.** `test_a_stalled_load_is_recomputed_in_other_pages`.
