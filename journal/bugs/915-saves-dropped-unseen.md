# Bug 915: vLLM's connector dropped saves, and told nobody

**Found by** trying the product as a new user. With a small cache and answers of one token, 3 of 8 prompts were mostly lost.

**The cause.** Saves may hold half of vLLM's pages. A chunk that found no room was left to its request's next step, and a request that ended had none. A state was dropped at once. Nor was a save counted that a rank never began because the store was behind.

**The options.**

| | Why not |
|---|---|
| Let an ending request keep all its pages for its saves | A slow store could then hold the whole cache, and new requests would wait for it. |
| Only count | The pages are usually still in vLLM's cache, and the store is free a moment later. |
| Put every chunk without room into a backlog | A running request's page need not have a hash yet, and its next step is the surer way. |

**The fix.** An ended request's remaining chunks, and states without room, go into a backlog that holds no reference. It moves only while no request queues, takes at most half of the free pages, and stays within the saves' half. A value is saved only if each page still has the very hash object that it had, and then passes the quarantine like any other. Whatever discards the quarantine discards the backlog.

`vllm:poolkv_dropped_saves_total` counts the rest by reason, and each reason is logged at most every 10 s.

**What remains.** A server that always has a queue never moves its backlog. Chunks that a preempted request had put off are saved when it resumes, and are not counted if it is aborted first.

**The tests.** `test_vllm_backlog.py`, and `serving/test_small_cache.py` on a real server.
