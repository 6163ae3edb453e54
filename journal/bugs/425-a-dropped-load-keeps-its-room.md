# Bug 425: a dropped load kept its room, and hung vLLM

**Found by** a check of the connectors.

**How it showed.** Behind LMCache, a request had loaded its pages and waited for its turn when the weights changed. Nothing ran any more, with an empty cache, and `/health` said 200.

**The cause.** We took the pages back, but vLLM reserves room for the whole of a request from its load until it runs. Its second load had to fit beside that.
0.36 reserves in the same way. Our own connector was not seen to hang: it never loads twice, and its admission counts such a request until it runs.
The request also kept its place among those that hold pages, ahead of some whose room it may need.

**The fix.** One rule, for a load that was dropped and for one that failed: when vLLM comes to a request that is queued among the holders of pages and has none, its reservation ends,
and it is passed over once, which moves it to the plain queue. The holders are served first, so that happens before any other load is admitted.

**What else was considered.** To end the reservation where the pages are freed. 0.36 makes it anew when it hears of the load's end, and a failed load does not come that way.

**The cost.** Such a request waits one more step. During `/pause?mode=wait` it waits for the resume, like one that had not begun.

**The test** is in tests/integrations/test_vllm_lost_loads.py.
