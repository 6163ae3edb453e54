# Bug 919: after a reset, vLLM's connector removed blocks that were just cleared

**Found by** trying the product as a new user. vllm-router counted each as `unknown_remove`.

**The cause.** After `AllBlocksCleared`, the connector took its path for new weights: remove every block, and announce it again. It also published from its own thread, in no order with the clear.

**The fix.** The set of announced blocks is emptied under the lock that the clear and every change are published under. So it is always what a router knows.

SGLang keeps the old path. Its `StorageEventReducer` survives a flush, and passes on no page that it has published before, unless that was removed first.

**The tests.** `test_after_a_clear_the_pools_blocks_are_announced_again_and_none_is_removed`, and `test_a_subscribers_picture_follows_saves_loads_and_evictions` on a real server.
