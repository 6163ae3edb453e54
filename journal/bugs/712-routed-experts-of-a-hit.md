# Bug 712: a hit ended a server that returns its routed experts

**Found by** a check of the connectors.

**How it showed.** With `--enable-return-routed-experts`, vLLM 0.32 ended at its first load.

**The cause.** It keeps the experts only of blocks that it has computed, and refuses the flag only beside connectors that it knows.

**The fix.** Both connectors refuse it at the start. By reading, 0.36 drops such hits itself.

**The cost.** A server of 0.32 that only saves is refused too.

**The test.** `test_a_server_that_would_end_at_a_hit_without_routed_experts_is_refused`
