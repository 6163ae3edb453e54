# Bug 39: small values took an owner beyond its memory

**How it showed.** An owner asked for a 64th beyond its pool. Full of small values, and with 24 workers, it used about ten times that.

**Cause.** A pool took a value for each 4 KiB, and each value costs records, an entry in the index, and a word in every worker's lease table.

**Fix.** The least footprint grows with the pool, to 32 KiB at 8 GiB. The owner now asks for all that it can come to need, by one formula
that is checked against the chart's limit when it is compiled (`pool/overhead.h`). Lease tables come out of the workers' allowance (bug 53).

**Test.** `test_the_smallest_values_take_no_more_of_a_large_pool_than_its_owner_asks_for`, in `tests/regressions/test_hostile_workers.py`.

**Cost.** A pool of 64 GiB holds two million values, where it held sixteen million, and a value under 32 KiB wastes the rest. An owner starts only
if its pool, about an 18th more, and 512 to 690 MiB are available, though it takes the extra only as needed.
A pool of 1 GiB still takes a value for each 4 KiB, and was measured at 162 MiB beyond it. Its owner now asks for 718 MiB beyond it.
