# Bug 691: beside full views, a value that exceeds its buffer gives `Retry`

**Open.** Found by a tester of [the fix of 130](bug-130-a-second-budget.md), which caused it. The call takes its whole timeout, where 0.2 gave `InvalidArgument` at once.

**Cause.** `Copier::overdraft_wanted` goes by the buffers, so the value is never leased, and its size never seen.

**Not tried.** The owner's refusal could name the size. The fix stays, since the bug before it let one client take two thirds of a pool.

**Test.** `test_a_value_that_exceeds_its_buffer_is_invalid`
