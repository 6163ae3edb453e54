# Bug 690: a task that only looked at a call freed it from its maker's timeout

**Found by** a check of [the fix of 662](662-a-shield-spares-no-call.md), which caused it.

**How it showed.** A task made three puts, started another to show their progress, and timed out. The reused buffers were saved.

**The cause.** Any new task that could reach a call took its maker's place.

**The fix.** It does so only once it has awaited one of its calls.

**The cost.** A shielded task that has yet to get to its first call loses them at its maker's cancellation. They fail as by a timeout, which is the safe side.

**The test.** `test_a_cancellation_ends_the_calls_that_its_task_has_yet_to_await[beside_an_onlooker]`

**Since then** [a design that need not guess](K15-a-call-that-misses-its-cancellation.md) has replaced this fix for writes, and test_python_unawaited.py has these cases.
