# Bug 130: a client that copies can hold two thirds of a pool

**Found by** a reading of [the list of promises](../tests/promises.md) against the code.

**Open.** No answer is wrong, and no value is lost. It is the price of letting [copies go on with a full budget](bug-copies-with-a-full-budget.md), and breaks promise C3.

**How it shows.** A client has a third of the pool in views, and copies other values out. For the length of that copy it holds up to a third more. If it is paused
just then, other workers' puts are refused for want of room that they would otherwise have.

**Why it stays.** C3 also promises that such a call goes on. It must lease what it copies, and one value may be as large as the budget. Both halves could hold only if views, and so
the largest value, had a sixth of the pool. That would shorten restores which are whole now, and has not been tried.

**The test.** `test_a_client_that_copies_beside_its_views_leaves_others_half_of_the_pool` is expected to fail. It passes if that client only holds its views.
