# A stalled LMCache server stored another request's pages

**Found by** a review of the fix of bug 23.

**How it showed.** LMCache's server was stopped with a store in its queue, and vLLM served other prompts meanwhile. When the
server went on, it stored those prompts' pages under the first one's keys, and put them into the pool. The first prompt then
got wrong tokens.

**Cause.** With `lmcache_driven` transfers, as on a GPU, the server copies vLLM's pages by itself. After one missed heartbeat
LMCache's worker reports every transfer as over, and our connector then gave the pages back. A late load could likewise write
over pages that another request has by then.

**Fix.** `Transfers` hides each unanswered transfer from that code, until the server has answered or its process has ended.
The heartbeat cannot tell an end from a stall, so each worker has a connection of its own, and takes the server for ended
once that [cannot be made again](../engine-versions.md#a-live-server-taken-for-dead).

**Tests.** `serving/test_stalled_lmcache.py`. Its first test gives wrong tokens without the fix. Loads take the same path, but no
test stalls the server between a lookup and its load. Nothing ran on a GPU.

**Cost.** A request whose load has begun waits out the stall, and so does a pause. Stores hold up to half of the pages meanwhile.
LMCache's gRPC transport is refused, since that connection speaks only ZeroMQ.
