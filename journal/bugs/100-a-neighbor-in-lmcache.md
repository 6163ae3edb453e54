# Bug 100: a neighbor with other pages ended a vLLM at its next hit

**Found by** a check of the connectors.

**How it showed.** Two servers of one model's path, one in bfloat16 and one in float16, shared an LMCache server. The first died at its next hit from poolkv, or with shared memory failed every load. No token was wrong.

**The cause.** LMCache keeps one layout for each model's name, that of the last server to register, and shapes whatever it fetches by it. The pages' format was only in the salt.

**The fix.** The name that LMCache is given ends in a digest of the pages' layers, groups, windows, type, shape and strides. The workers tell it to the scheduler.

**The test.** `test_a_neighbor_with_other_pages_spoils_no_load`.

**The cost.** The model has a longer name in LMCache's metrics, and its keys have changed.
