# Bug 58: through LMCache, a failed load gave wrong tokens

**Found by** a review of the fix of bug 23.

**How it showed.** It was found by reading. On a model whose layers all have a sliding window, a load that went on from vLLM's own hit failed, as one does when
LMCache's server dies. The request then got wrong tokens.

**The cause.** With one group of layers, LMCache reports a failed load by its pages, and vLLM goes on from the first of them. But vLLM had already given up the
window before that page, since the request was to begin after the load. So it attended to the empty page. Nothing kept the chunks that it then computed from being stored.

**The fix.** The connector has LMCache report the whole request as failed, as it already did with several groups, and as poolkv's own connector does with windows.
The request starts again from vLLM's cache.

**The test.** `test_a_failed_load_is_recomputed_with_the_window_before_it` in tests/integrations/serving/test_lmcache_loads.py, on real servers. It gave wrong tokens
without the fix.

**The cost.** None to speak of, since LMCache fails a load as a whole in any case.
