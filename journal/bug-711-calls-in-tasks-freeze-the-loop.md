# Bug 711: queued calls in tasks froze the event loop

**Found by** a tester of the connectors.

**How it showed.** A thousand reads under `wait_for` or `gather` held the loop for 11 s, where 0.2 took 0.09.

**The cause.** [The fix of 661](bug-661-calls-miss-a-cancellation.md) searched all new tasks after each maker's step.

**The fix.** The loop's `create_task` now tells of each new task, which is looked at once, and only so far into large containers.

**The cost.** A Python call for each new task of such a loop. One that is made by `asyncio.Task` itself is not seen, and is part of K15.

**The test.** `test_a_burst_of_calls_does_not_freeze_the_loop`
