# Bug 1647: a worker that LMCache forgot never registers again

**Open.** **Found by** a tester of the engines' fixes, on whole servers.

**How it shows.** With `lmcache_driven` transfers, a vLLM that makes no load or store in its first hour, or is stopped for two minutes, has no hits and saves nothing until it restarts. It logs warnings. With `engine_driven`, the engine waits once for 30 s, and then registers again.

**The cause.** LMCache's server forgets a silent worker, and a worker's heartbeat starts only with its first transfer. The server still answers its pings, so it seems well. `_Health` knows only of a server that has ended.

**What would fix it.** Start the heartbeat once the pages are registered, and clear the health when a transfer is rejected. Neither has been tried. Until then, `--worker-reap-timeout-seconds 0` turns LMCache's reaper off, but it then keeps what dead workers had registered.

**The test.** `test_a_worker_that_lmcache_has_forgotten_registers_again` is expected to fail.
