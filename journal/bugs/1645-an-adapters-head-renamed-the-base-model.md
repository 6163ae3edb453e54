# Bug 1645: an adapter's head renamed the base model

**Found by** a tester of the engines' fixes, on whole servers. No release had it.

**How it showed.** A classifier on vLLM loaded an adapter with a head of its own. From then on its base model shared nothing with its peers, or with its own earlier pages.

**The cause.** The fix of bug 1517 took `full_weight_stacked` for a copy of a weight, by its name. It holds the adapters' slots.

**The fix.** The weights' digest leaves out such tensors whose names end in `_stacked`. By that same ending, each adapter's name already covers its slot of them.

**The cost.** None.

**The test.** `test_the_head_that_an_adapter_brings_is_not_among_the_weights`.
