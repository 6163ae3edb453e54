# Bug 130: a client that copies can hold two thirds of a pool

**Found by** a reading of [the list of promises](../tests/promises.md) against the code.

**Partly fixed.** No answer is wrong, and no value is lost. It is the price of letting [copies go on with a full budget](bug-copies-with-a-full-budget.md), and breaks promise C3.

**How it shows.** A client has a third of the pool in views, and copies other values out. For the length of that copy it holds up to a third more. If it is paused
just then, other workers' puts are refused for want of room that they would otherwise have.

**What is fixed.** Such a call now borrows only the room of its largest buffer and a 32nd of the budget, for all of the client's threads together. With blocks of 2 MiB in a pool of
some GiB, that is a hundredth of the pool. Copies beside a full budget take more rounds.

**What stays.** It must lease what it copies, and one value may be as large as the budget. A copy without a lease, checked afterwards, would do for a local hit. But only a
lease keeps a fetched value in the pool until its reader wakes.

**The test.** `test_a_client_that_copies_beside_its_views_leaves_others_half_of_the_pool` passes with 30 values, and is expected to fail with one that is as large as those.
