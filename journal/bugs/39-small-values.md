# Bug 39: small values took an owner beyond its memory

**Found by** the review of 3b8f549's clients and owners.

**How it showed.** An owner asked for a 64th beyond its pool. Full of small values, and with 24 workers, it used about ten times that.

**Cause.** A pool took a value for each 4 KiB, and each value costs records, an entry in the index, and a word in every worker's lease table.

**Fix.** The least footprint grows with the pool, to 32 KiB at 8 GiB. The owner now asks for all that it can come to need, by one formula
that is checked against the chart's limit when it is compiled (`pool/overhead.h`). Lease tables come out of the workers' allowance (bug 53).

**Test.** `test_the_smallest_values_take_no_more_of_a_large_pool_than_its_owner_asks_for`, in `tests/cluster/security/test_hostile_workers.py`.

**Cost.** A pool of 64 GiB holds two million values, where it held sixteen million, and a value under 32 KiB wastes the rest. An owner starts only
if its pool, about an 18th more, and 512 to 690 MiB are available, though it takes the extra only as needed.
A pool of 1 GiB still takes a value for each 4 KiB, and was measured at 162 MiB beyond it. Its owner now asks for 718 MiB beyond it.

A pool of 8 GiB, with 24 clients and 600,000 puts of 100 bytes, held 260,096 values. Its owner levelled off at 167 MiB beyond the pool, and asks for 970.

**Not taken.** Larger footprints in pools of 1 GiB and less would make the records a fixed share of every pool. But such a pool would hold a quarter as many small
values, to save 120 MiB that its owner asks for anyway, and the test of bug 38 needs values of 4 KiB to fill a pool of 512 MiB.

## The chart accepted a limit with which no owner starts

It took an `owners.memoryLimit` of the pool, a 32nd and 256 MiB, such as 68 GiB for a pool of 64, and the owner now needs more. The chart's least is now
the pool, an 18th and 768 MiB, which `pool/overhead.h` checks too. The cases are in `tests/deploy/test_chart.py`.

## One client's views held a whole pool

Budgets went by sizes, so one client had views of all 260,096 values above, where it may hold a third of the pool. That was always so for tiny values, and the
larger footprints brought it to values of up to 10 KiB. In a pool above 1 GiB, a value now counts as the least footprint, if that is more than its size.
Smaller pools, and the padding of larger values, are [bug 55](55-tiny-views.md).
The test is `test_views_of_small_values_hold_only_a_third_of_a_pool`, in `tests/cluster/space/test_room_for_reads.py`.
