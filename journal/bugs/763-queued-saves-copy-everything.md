# Bug 763: a queued write copied without any bound

**Found by** a check of [the fix of K15](K15-a-call-that-misses-its-cancellation.md), which caused it.

**How it showed.** In a loop, a save of 1 GiB with a timeout of 10 ms took 340. And 64 saves of one prefix of 16 MiB, which the pool had, took 1 GiB.

**The cause.** The copy came before the call's clock, and before anything asked which blocks were wanted.

**The fix.** The copy counts against the timeout, and a write that is not copied in time is refused.

**What stays.** The memory, which the manual states as a limit of every queue that is [not polled](../awaited-calls.md). Only the masters know that a block is saved, and by their answer the caller may have reused it. A local hit does not say that it has all its copies. A budget would refuse bursts that 0.2 took. The copy is not undone as the reads' spare memory was: without it, a put under `as_completed` saves wrong bytes for every host, in a program that follows 0.2's manual.

**The test.** `test_a_queued_save_copies_no_more_once_its_time_has_run_out`. `test_a_queued_save_copies_even_blocks_that_are_there_unless_it_is_polled` shows the limit.
