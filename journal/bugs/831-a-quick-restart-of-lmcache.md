# Bug 831: vLLM missed a quick restart of LMCache's server

**Found by** a check of the connectors.

**How it showed.** The server was back between two heartbeats. vLLM then got no more hits, or stalled at each store.

**The cause.** LMCache's worker registers its pages again only after a missed heartbeat.

**The fix.** The connector's own connection already sees a server end. The worker now counts as unhealthy from then until its heartbeat has registered again.

**The cost.** Misses until that heartbeat. A proxy still hides a restart.

**The test.** `test_vllm_uses_lmcache_again_after_a_quick_restart`
