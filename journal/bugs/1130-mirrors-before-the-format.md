# Bug 1130: an owner that heard of mirrors before it heard of the finish aborted

**Found by** [a review](../review-of-mirrors.md), and then shown on real processes. It was never released.

**How it showed.** `poolkv upgrade finish` ran while the packets from the root's leader to one owner were dropped. That owner ended with `broken invariant ... format_has_the_value`. Without a keeper its pool would have gone with it, so a fault that left two owners behind could have lost values. In six runs without that cut, three of them with two owners paused, no owner aborted.

**The cause.** An owner hears the fleet's format from the root's leader, and a shard's lineup from that shard's leader. The second can come first. The owner then dialled a mirror, and format 12 cannot encode the `Hello` of a link for questions. The simulator has no such links.

**The fix.** An owner posts nothing to a mirror until it has format 13 itself. Questions may be lost anyway, so its reads go to the leaders meanwhile.

**The test.** `test_an_owner_that_hears_of_mirrors_before_the_finish_keeps_running`.
