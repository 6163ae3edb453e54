# Bug 710: a request with an adapter waited for good

**Found by** a check of the connectors.

**How it showed.** On vLLM 0.32's CPU build it got no answer while plain requests kept coming, nor a plain one among those with adapters.

**The cause.** The two kinds must not share a step there, and each new request joined the kind that was running.

**The fix.** Once one kind waits, no more of the other start. When the last has ended, all that wait of the oldest one's kind start together.

**The cost.** Such a request waits for the end of a turn, though its own kind is running. A streaming session may never end, so beside one there are still no turns.

**The test.** `test_a_request_is_not_overtaken_for_good`
