# Bug 69: pages that no step had computed were saved

**Found by** a check of the clients and connectors.

**How it showed.** One engine had `--scheduling-policy priority` and a full KV cache. Nothing failed. Another server, which never preempted, then gave wrong
tokens for a prompt that the first had served, and went on giving them, since a save never replaces a chunk.

**The cause.** vLLM gives a page its hash when it plans a step. Under that policy, a request that comes later in the same pass may preempt one that has been
planned already. vLLM takes it out of the step, but its pages keep their hashes, and the next hit on vLLM's own cache takes whatever they held before. That is
vLLM's fault, and gives wrong tokens on that one engine without poolkv too. But we saved every page below a request's count of computed tokens, and so spread it.

**The fix.** `PlannedPages` notes each hash that vLLM gives while it hands out pages, with the request that is to fill the page. When the plan is final, it evicts
every such page that its request will not have reached by the end of the step. It does not ask why, so it does not depend on the policy. The plugin puts it beside
every scheduler that uses poolkv, which covers the connector, the tier and LMCache. The engine's own answer is now right too.

**What was not chosen.** To keep only the connector from saving such pages would have left the tier, which is not told where a chunk is from. To refuse the policy
was needless. To sort the running requests, so that the victim is always the last, fails for requests that have the same priority and time of arrival.

**The tests.** tests/integrations/serving/test_priority.py has a real engine preempt, and compares its tokens and a second server's with those of a server without
poolkv. Without the fix, the connector gave the second server wrong tokens. Through LMCache only the first engine's were wrong: LMCache takes vLLM's own hit
as stored, and this prompt has no whole chunk after it. test_vllm_priority.py has the case on the newest vLLM's scheduler, for the connector and for the tier, and
both read a wrong block without the fix. The tier needs a GPU for a real server. Sixty requests of rising priority on a crowded engine never met the case, so the
tests time it by hand.

**The cost.** The preempted request computes those pages, as it must. Each page that gets a hash costs one more call in Python, which was not measured. The plugin
leans on one more private method of vLLM's, and a vLLM without it fails at its start.
