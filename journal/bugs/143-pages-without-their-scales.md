# Bug 143: SGLang's pages were saved without their scales

**Found by** a check of the engines, with SGLang's real host pools and no model.

**How it showed.** With ModelSlim's MXFP8 cache, which is for Ascend's devices, a page counted as a whole hit, and its keys kept whatever scales were in that place before. With CUDA's MXFP8 cache every backup raised, and nothing was saved.

**The cause.** The first pool keeps the scales apart, and does not list them among a page's pieces. The second lists each piece together with its scales, and the backend took that list for an address.

**The fix.** The backend refuses a pool of keys and values whose pieces add up to less than the pool says that a page takes. And it takes pieces of several parts.
Other kinds of pool are not measured so, since some may rightly hand out less.

**The tests.** `test_a_pool_that_hands_out_only_a_part_of_a_page_is_refused` and `test_a_page_may_come_as_pieces_that_each_have_several_parts`.

**The cost.** The first kind of cache cannot use poolkv.
