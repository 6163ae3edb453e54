# Calls that copy failed while views filled the budget

**Found by** the audit of 3b8f549's tests and documents.

**How it showed.** With a third of the pool in views, `restore_into` and `get_many_into` waited out their timeouts, although they
are documented to go on in rounds.

**Cause.** The short-lived views from which they copy counted against the same budget.

**Fix.** After 12 ms of rounds that bring nothing, such a call may hold up to a second budget.

**Test.** `GoOnThoughViewsFillTheBudget`.

**Cost.** For the length of a copy, such a client can hold two thirds of the pool, which is [bug 130](130-a-second-budget.md).
