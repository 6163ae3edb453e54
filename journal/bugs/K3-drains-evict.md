# Bug K3: stops evicted values for copies that were about to come back

**Found by** a review of the known issues.

**How it showed.** A rolling restart by SIGTERM evicted values once the pools were over 70% full. With disks, each stop moved all of an owner's pins, and each evicted a value from a full disk.
Eight owners that stopped in turn lost 3 to 4% of their unpinned values.

**The cause.** Leaders treated every drain as a farewell, and every copy as urgent. But most stops are restarts, and most copies are *spare*: a live owner has the value too.
The same mistake filled pools with pins, which is [bug 70](70-pins-stay-heaped.md).

**The first fix** let a stop evict nothing for a spare copy, while its owner was *expected back*: during the stop, and for 60 s more. That was worse than the bug. In a full fleet nearly all of the owner's values
had one copy for that minute, and one crash lost those that the two had shared, hot or cold. So it was with pins, once the others were 80% pinned. Promise O5 says that a stop moves the values.

**The bytes cannot fit.** N pools that are a share f full hold N·f pools of copies, and N − 1 remain. Above f = 1 − 1/N, either values end or they lack copies. An eviction is committed, takes the coldest values and no pin,
and is what a full cache does all day. A loss is none of these. So the copies matter more.

**The fix** is one rule, in `Repairer::terms_for`: a stop leaves every value all its copies, whatever must be evicted for that, and a spare copy that stays on the owner's closed disk counts as one.
So an owner without a disk drains as if an operator had ordered it, and [evicts only what has room nowhere](681-restarts-of-full-pools-evict.md).
One with a disk moves its spare pins while another disk has room, up to 80% of that pool. Beyond that the two halves of G31 conflict, and the values outlast the stop. `NoMoreMoves` then spares it its `--drain-timeout`.

If the pins cannot all fit, no rule keeps O5. They then stop at 80% while the owner is expected back, as [bug 70](70-pins-stay-heaped.md) requires, and it stays for its whole timeout.

**Tests.** `DeparturesTest.*`, `test_a_crash_just_after_a_stop_loses_nothing`, `test_a_rolling_restart_ends_and_evicts_nothing` and `test_stops_in_turn.py`.

**The cost.** The first stop in a full fleet without disks evicts one pool's worth of copies. Pins that just fit can fill the other pools, whose puts are refused until the owner is back. Before `upgrade finish`, stops evict as in 0.2.

**What no fix can reach.** An owner that is retired, or stays away, takes its room along. Either values are evicted, or they stay short of copies.
And a pin's last live copy must move, even to a full disk, since a machine that goes for good sends the same signal. So owners with full disks that stop in turn still evict for those. Stopped together, they move none.

**Not chosen.** Leaving a pin on two closed disks: two machines that go for good would take it. A third, passing holder: the last owner of a shutdown would still have to write the pin, for the same reason.

**Why the rest is a limit, and no bug.** Three owners that are 85% full passed with the first fix, and the test was lowered to 64% for the second. To outlast a crash
while one is away, each of the two remaining pools needs every value, which is 128% of itself. So it is a trade between evictions, which are committed and take no pin, and
a minute in which one crash loses values. It holds only if the pool is gone: with a keeper and `--restart-at-sigterm`, all 326 values stay. O4 now says so, and
`test_three_full_pools_restart_whole_only_if_they_are_kept` shows both.
