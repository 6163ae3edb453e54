# Bugs 1441, 1448 and 1449: reads into buffers needed room in the pool

**Found by** testers of the limits and of the clients. 1441 is still open.

**How they showed.** A burst of restores on busy cores evicted half of all saved values (1441). Of eight full hosts that read one value at once, some got `Retry` (1448).
A host could never read a value of over a third of its pool (1449).

**The cause.** A read turns to the pool if two loans fail, if no link is spare, or if another read is receiving the value, and it then evicted as a view does.
A holder declines all but a few hosts, and the reader gave up. And the owner checked the budget before it saw that the value would be lent.

**The fix.** In those three cases a value takes only [ready room](../../src/owner/core/read/README.md#lending-links), and otherwise a loan. A reader without room asks for as
long as holders decline it. A loan is not charged, and a value that could never fit is not taken for hot.

**What is left.** The last resort still evicts: after a wait for a link, after four loans, and in TLS. On a crowded machine the burst left 4,200 to 4,700 of 6,900
values, where 3,400 to 3,800 had been left. Most of what went through the pool had found no link. To wait 500 ms for one, and to repeat a declined loan for as long as
the read had taken, made no clear difference. Without a last resort, a crowd of full hosts would have no relays, and all would read from the holders.

**The cost.** Beside a full pool, a value without a link waits for one, up to 50 ms in a prefix. A value that two loans have not brought takes one more lookup.

**The tests.** `ReadsBesideAFullPool.*`, `DirectReads.NeedNoBudget`, `test_a_value_of_half_the_pool_is_read_however_often` and `test_full_hosts_read_one_value_together`.
`test_a_restore_that_gets_no_loan_evicts_nothing` is expected to fail.
