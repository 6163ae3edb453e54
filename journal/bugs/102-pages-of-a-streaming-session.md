# Bug 102: a streaming session's wrong pages reached the pool

**Found by** a check of the connectors.

**How it showed.** A server with n-gram speculation took streaming input, and a turn ended in the middle of accepted drafts. A plain request then came with that conversation. A second server, on another host, gave wrong tokens for it.

**The cause.** vLLM drops the tokens beyond the stop, but still counts them as computed, so the next turn's first tokens never are. Their pages get true hashes all the same. The connector kept such a session out of the pool,
but a later request found its pages in vLLM's own cache, and saved them with its own.

**The fix.** The plugin gives each streaming session a salt that no other request has. That holds for the connector, the tier and LMCache alike.

**The test.** `test_no_other_request_finds_the_pages_of_a_streaming_session`, for the connector and the tier. The check's case on real servers gives right tokens too.

**The cost.** A streaming session gets no hit from vLLM's own cache, and leaves none. The tier still saves its pages, which nobody will ask for.
