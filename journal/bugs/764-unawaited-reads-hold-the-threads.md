# Bug 764: unawaited reads held up a queue's threads

**Found by** a check of [the fix of K15](K15-a-call-that-misses-its-cancellation.md), which caused it.

**How it showed.** A get behind 1,000 prefetches timed out.

**The cause.** Each read waited 2 ms for its `await` once a thread had taken it.

**The fix.** At first that time ran from when the call was made. Now no read waits.

**What stays.** Nothing.

**The test.** `test_prefetches_cost_no_other_call_its_time` counts the threads' sleeps. At first it had a limit of 15 s, which busy cores could use up.
