# Bug 55: one client's views of tiny values could hold all of a small pool

**Found by** a review of the fixes to owners' memory.

**How it showed.** A client of a pool of 16 MiB kept views of 3,072 values of four bytes, which is three quarters of the pool. It may hold a third.
Values of a page and a byte could hold two thirds.

**Cause.** A view counted for its value's size, and the value takes whole pages. No byte was wrong or lost, but others lacked the room.

**Fix.** In every pool, a view or a slot counts for the room that it takes (`budget_charge`).

**Test.** `test_views_of_small_values_hold_only_a_third_of_a_pool`, in `tests/cluster/space/test_room_for_reads.py`. Its two small pools fail at d6e4290.

**Cost.** A `get_many` of thousands of tiny values can run over the budget of a small pool: one of 24 MiB allows 2,048 views. The calls that copy go on in rounds.
`Calls.BatchesMayBeLongerThanARequest` held 2,500 views in such a pool, and now has one of 32 MiB.
