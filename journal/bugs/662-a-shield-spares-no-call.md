# Bug 662: `asyncio.shield` no longer spared a task's calls

**Found by** a check of [the fix of 550](550-a-cancellation-is-seen-too-soon.md), which caused it.

**How it showed.** A task gave three puts to another, and timed out on its shield. Two were refused.

**The cause.** A call stayed tied to its maker after it had been handed on.

**The fix.** The new task takes the maker's place, [once it has awaited one of its calls](690-an-onlooker-takes-a-call.md).

**The test.** `test_a_shielded_task_finishes_the_calls_that_it_was_given`

**Since then** [a design that need not guess](K15-a-call-that-misses-its-cancellation.md) has replaced this fix for writes, and test_python_unawaited.py has these cases.
