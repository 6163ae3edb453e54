# Bug 711: queued calls in tasks froze the event loop

**Found by** a tester of the connectors.

**How it showed.** A thousand reads under `wait_for` or `gather` held the loop for 11 s, where 0.2 took 0.09.

**The cause.** [The fix of 661](bug-661-calls-miss-a-cancellation.md) searched all new tasks after each maker's step.

**The fix.** [That search is gone](bug-K15-a-call-that-misses-its-cancellation.md).

**The cost.** That of K15.

**The test.** `test_a_burst_of_calls_does_not_freeze_the_loop`
