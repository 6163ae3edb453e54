# Bug 428: a decoder found nothing of a prefill that vLLM had cached

**Found by** a check of the connectors.

**How it showed.** A hybrid's prefill server had the prompt in its own cache, and the pool had lost it. The decoder hit 0 of 768 tokens, however often the prefill was repeated. Sliding windows proved to do the same.

**The cause.** We saved only states that vLLM had just computed. And a hit in vLLM's cache holds only the last window, where a decoder loads whole chunks.

**The fix.** The state that a request hits is saved if the pool lacks it. A prefill that waits for its saves, and whose own hit lacks pages that the pool lacks too, computes its whole prompt.

**The cost.** That prefill, once for each prompt that the pool has lost.

**The tests.** `test_a_decoder_finds_a_prefill_that_only_vllms_own_cache_had`.
