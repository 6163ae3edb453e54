# Bug 1432: a crash of LMCache's server before a load ended vLLM

**Found by** a tester of LMCache and the tier, on whole servers.

**How it showed.** With `engine_driven` transfers, the server was killed between a request's lookup and its load. vLLM was silent for 300 s, and then ended.

**The cause.** Such a worker waits for two answers within a step, each for `mq_timeout`, and vLLM allows a step as long as one.

**The fix.** The server touches no page in these transfers, so the worker gives them up as soon as it has ended or has missed a heartbeat, and otherwise after three heartbeats. All further transfers then miss until a heartbeat is answered. The same patience bounds every other wait for that server: see [K20](K20-a-stalled-lmcache-server.md).

**The cost.** A sound transfer whose answer takes over 30 s is a miss. A stall still holds one step for up to 20 s.

**The test.** `test_vllm_uses_lmcache_again_after_a_quick_restart`, and the last two of test_lmcache_transfers.py.
