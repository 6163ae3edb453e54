# Bug 20: another connector's pages were saved as our own

**Found by** the review of 3b8f549's engine integrations.

**How it showed.** In a `MultiConnector`, another connector's load failed within a step. A second server, which saw none of that, then gave wrong tokens
for the prompt. The same happened with no failure at all, when the other connector brought pages of other weights, as a prefill server does during a
rolling update. The documents had only warned of that.

**The cause.** A save was ordered with the step that was to fill its pages, and nothing asked where the pages before them had come from.

**The fix.** Waiting for the step to succeed cures only the first case. So `ForeignPages` marks each page that vLLM hands to a request which has a load
that is not ours, or a hit on a marked page, and nothing of such a request is saved. A page loses its mark when it is handed out again, so the marks are exact
and need no limit. That replaced the rule that the connector stays out of the pool after an update until its neighbors have been reset. The tier is not
told which request a chunk is from, so it refuses to save beside another connector or tier.

A save also waits for its step's output ([bug 26](26-direct-writes-in-vllm.md)). If a step has none, as when a caller in the engine's process catches an
error and goes on, all that may have come from it is given up as after an update.

**The tests.** tests/integrations/serving/test_unproven_blocks.py has both cases on real servers, with a connector of our own as the neighbor.
test_vllm_unproven.py adds overlapping steps, parts of pages and the interrupted step. They fail at 3b8f549. None runs a real NIXL.

**The cost.** A decoder that gets its prompts from a prefill server saves none of its replies. The tier no longer starts beside another connector or tier,
unless it only reads.
