# Bug 119: a store that timed out in LMCache's shared memory ended vLLM

**Found by** a check of the connectors.

**How it showed.** With `engine_driven` transfers and `--shm-name`, LMCache's server was killed just before a store. vLLM ended `mq_timeout` later. It does so under LMCache's own connector too.

**The cause.** The worker asks the server for room, and LMCache raises if no answer comes. Its other timeouts give a failed store. Nothing caught this one.

**The fix.** The store is reported as ended, and a warning is logged. Its pages can be freed at once, since on this path only the worker copies them, and it had nowhere to copy them to. A stalled server may set the room
aside later, but shows nobody a chunk that was not committed.

**The test.** `test_a_store_that_gets_no_room_in_its_shared_memory_in_time_is_only_missed`.

A longer form of it then let the server go on, and got right answers for the missed chunks and hits for new ones, in 13 runs of 14. In the other, LMCache's server never answered or logged again, while vLLM
went on answering. The cause was not found, and it did not recur in 20 more runs.

**The cost.** None. The engine still waits for that one timeout, which is 300 s by default, as it does without shared memory.
