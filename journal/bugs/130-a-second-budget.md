# Bug 130: a client that copies can hold two thirds of a pool

**Found by** a reading of [the list of promises](../../tests/promises.md) against the code.

**How it showed.** A client had a third of the pool in views, and [copied other values out](copies-with-a-full-budget.md). For the length of that copy it held up to a
third more. If it was paused just then, other workers' puts were refused. That broke promise C3.

**Cause.** It leased what it copied.

**Tried first.** To borrow only the room of its largest buffer, and a 32nd of the budget. But one value may be as large as the budget, and this caused [bug 691](691-a-short-buffer-beside-full-views.md).

**Fix.** Such a call takes no lease. It finds the value in the index, copies it, and then sees whether the entry and the serving lease have held. An owner unpublishes a copy
before it reuses its room, and an heir outwaits the lease. For another host's value, the owner fetches and publishes it, and answers without a lease. If the pool needs that
room before the reader wakes, the reader asks again.

**What stays.** A value that the index cannot show is still leased beyond the budget, about one at a time in a failover: `test_nor_does_it_hold_more_than_its_budget_in_a_failover`.

**Tests.** `test_a_client_that_copies_beside_its_views_leaves_others_half_of_the_pool` stopped its copier at random, 40 or 1,000 times. Now a page of the buffer traps the copy in its midst.
Also `test_copies_beside_full_views_bring_other_hosts_values`, `Copies.WithoutALeaseCountOnlyIfTheValueHasStayed` and `BorrowedBudgets.*`.

**Cost.** In a pool that is short of room such a value may be fetched again. The metrics count it as a local hit.
