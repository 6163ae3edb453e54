# Bug 1427: a save made a prefix common to a request that lacked it

**Found by** a tester of LMCache and the tier, on whole servers. A CPU has no cascade attention, so only the scheduler's half was seen.

**How it showed.** On vLLM 0.31, with eight requests on one prefix and a ninth on another, the worker was told that all nine shared four pages.

**The cause.** vLLM takes a page for common if it has as many references as there are requests, and a save adds one.

**The fix.** The connectors refuse `--no-disable-cascade-attn`. And since they make that count untrue, they have it say that no page is common, for whatever else may read it.

**The cost.** No cascade attention, which is off by default and which vLLM 0.32 has removed.

**The test.** `test_cascade_attention_is_refused`, and on each release `test_no_step_is_told_of_a_common_prefix`.
