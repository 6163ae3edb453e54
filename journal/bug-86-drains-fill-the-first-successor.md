# Bug 86: owners that were stopped together never came back

**Found by** a tester of the fixes of bugs 68 and 70.

**How it showed.** Six owners, half full of pins, all got SIGTERM, and each was started again as it ended. The first successor filled up, the other five stayed draining for good,
and every put was refused. One more node filled up too. It happened whenever the pinned values together exceeded one pool.

**The cause.** The leaders moved the copies of all draining owners to the only live one. Those took the room for the few missing copies that the next owner was waiting for.
The tests of [bug 57](bug-57-all-owners-stop-at-once.md) had too few values to show it.

**The fix.** A `Repair` says whether the copy is missing. An owner that has never been ready declines a pinned one that is not. Its predecessor's copies therefore
come first, and they fit, since they did before.

A tester of that fix found that a new owner then took no drain at all while some value was beyond repair. So it keeps its room only until no missing copy
has been ordered from it for ten seconds.

**Tests.** `test_owners_that_are_stopped_at_once_come_back_though_no_pool_could_hold_all_pins` and `test_a_new_owner_takes_a_drain_though_some_values_are_beyond_repair`.

**The cost.** A `Repair` has one more field. While some value cannot be repaired, a drain to a new owner starts ten seconds late.
Such an upgrade may still take a `drain_timeout`, and leaves the first successors crowded until they are [relieved](bug-70-pins-stay-heaped.md).

**What is left.** With R = 1 no copy is missing, so a machine that is added fills with a part of each stopping owner's pins, and frees none of them. Nothing is lost.
To drain only the oldest owner while room is scarce should mend that, and has not been tried. `test_with_one_copy_one_more_machine_frees_owners_that_are_stopped_at_once` is expected to fail.

**Not chosen.** Having each leader order its missing copies first. A shard that had none left would fill the pool while another still had some.
