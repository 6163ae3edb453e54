# Bug 691: beside full views, a value that exceeds its buffer gives `Retry`

**Found by** a check of the first fix of [130](130-a-second-budget.md), which caused it.

**How it showed.** The call took its whole timeout, where 0.2 gave `InvalidArgument` at once.

**Cause.** The call borrowed by its buffers, so the value was never leased, and its size never seen.

**Fix.** The index tells the size, with no lease. A call that still gets nowhere has its owner bring a value of any size there.

**Test.** `test_a_value_that_exceeds_its_buffer_is_invalid`

**Cost.** For another host's value, the error comes after about a tenth of a second.
