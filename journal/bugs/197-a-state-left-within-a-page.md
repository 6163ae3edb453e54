# Bug 197: a state that a step left within a page

**Found by** a reading of the connector beside vLLM 0.32's scheduler. No release had it, since 0.1 refused models with states.

**How it showed.** With Mamba-2 or Kimi's linear attention and `--prefix-match-unit`, a step may begin within a page and end beyond it. That page keeps the state
from the step's start. If two prompts part at the page's end, vLLM 0.32 caches it as the state there. With pages of 16 tokens, a step from 36 to 89 left the state after
36 under the hash of 48, and the next prompt went on from it.

**The cause.** That is vLLM's fault, and 0.36 mends it. The connector knew of the page and did not save it. But it stayed in vLLM's own cache, and all that a later
request computed from it would have been saved under true names. It is the class of [bug 69](69-pages-that-no-step-computed.md): any page in that cache may become a saved block's prefix.

**The fix.** `PlannedPages` takes that page's hash back once the plan is final. The connector saves a state only while vLLM has it cached, so its own guard is gone.

**The tests.** The CPU build cannot take a state from within a step, so serving/test_states.py runs 0.32's scheduler with no model. Without the fix its fourth request
goes on from a wrong state. We also ran random prompts through that scheduler and held every cached state against its hash. Before the fix, 12 of 32 configurations had
false ones, all with hits within pages. After it none of 96 had, which added drafts, replies and a small cache.
