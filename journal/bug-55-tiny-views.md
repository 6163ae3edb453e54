# Bug 55: one client's views of tiny values can hold all of a small pool (open)

**How it showed.** A client of a pool of 16 MiB kept views of 3,072 values of four bytes, which is three quarters of the pool. It may hold a third.

**Cause.** In a pool of 1 GiB or less a view counts for its value's size, and the value takes a whole page. No byte is wrong or lost, but others lack the room.

**Tried.** Charging a page for each view, as larger pools do with their least footprint. That cured it, but a `get_many` of a few thousand tiny values
then ran over the budget of a small pool, and `Calls.BatchesMayBeLongerThanARequest` failed.

**Test.** The small pool's case of `test_views_of_small_values_hold_only_a_third_of_a_pool`, in `tests/regressions/test_room_for_reads.py`.
