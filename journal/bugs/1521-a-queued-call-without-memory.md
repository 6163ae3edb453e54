# Bug 1521: a queued call that found no memory aborted its process

**Found by** a tester of the clients.

**How it showed.** Near its `ulimit -v`, a Python worker's blocking call raised `MemoryError`. The same call on a queue ended the process.

**The cause.** Nothing caught `std::bad_alloc` on the queue's threads, or on those that help to copy.

**The fix.** The call keeps its lack of memory as its result. A copying thread leaves its task unfinished, as at a timeout. The queue reserves its list of completed calls as they are posted.

A process that cannot have even a few bytes can still end in the connection's own thread, or as a thread is started.

**The cost.** None.

**The test.** `test_a_queued_call_without_memory_raises_as_a_blocking_one_does`.
