# Bug 86: owners that were stopped together never came back

**Found by** a check of the fixes of bugs 68 and 70.

**How it showed.** Six owners, half full of pins, all got SIGTERM, and each was started again as it ended. The first successor filled up, the other five stayed draining for good,
and every put was refused. One more node filled up too. It happened whenever the pinned values together exceeded one pool.

**The cause.** The leaders moved the copies of all draining owners to the only live one. Those took the room for the few missing copies that the next owner was waiting for.
The tests of [bug 57](57-all-owners-stop-at-once.md) had too few values to show it.

**The fix.** A `Repair` says whether the copy is missing. An owner that has never been ready declines a pinned one that is not. Its predecessor's copies therefore
come first, and they fit, since they did before.

A check of that fix found that a new owner then took no drain at all while some value was beyond repair. So it keeps its room only until no missing copy
has been ordered from it for ten seconds.

**Tests.** `test_owners_that_are_stopped_at_once_come_back_though_no_pool_could_hold_all_pins` and `test_a_new_owner_takes_a_drain_though_some_values_are_beyond_repair`.

**The cost.** A `Repair` has one more field. While some value cannot be repaired, a drain to a new owner starts ten seconds late.
Such an upgrade may still take a `drain_timeout`, and leaves the first successors crowded until they are [relieved](70-pins-stay-heaped.md).

**With many pins.** A check found that those ten seconds passed in a shard with 25,000 pins, while its leader walked over drains that were all declined. The successor then filled up as before.
So the missing copies now have a walk of their own, which takes turns with that of the drains, and an owner that declines a drain is not doubted for a missing copy.
The test is `test_owners_that_are_stopped_at_once_come_back_though_their_shard_has_many_pins`.

**With one copy.** With R = 1 no copy is missing, so a machine that was added filled with a part of each stopping owner's pins, and freed none of them.
Now draining owners [take turns](../../spec/protocol.md#members-silence-and-repair) while room is scarce. Each leader sees from an owner's renewals how much is pinned there in all shards,
so one that has finished with the first owner waits for the others. An owner keeps its turn until its unpinned values have moved too, for which a renewal has one more field. At first it did not, and a check
found that the next one's pins then took their room. A first owner that cannot be drained holds the rest up for ten seconds. A pool so large that a hundredth of it
takes longer than that to move passes for such a one, and then all move together, as before.
The tests are `test_with_one_copy_one_more_machine_frees_owners_that_are_stopped_at_once` and `test_a_drain_that_is_stuck_does_not_hold_up_the_next`,
and for the unpinned values `Drains.AnOwnerKeepsItsTurnUntilItsUnpinnedValuesHaveMovedToo` and `Space.CountsUnpinnedValuesTooAmongThoseThatADrainMustMove`.

**When all are stuck.** If a second owner stood still meanwhile, in a fleet that was 70% pinned, its copies took the successor's room, and no owner could go. With R = 1 none ever could.
The room was there, but in the pools of stopping owners, which took no copies. Now one whose time is over, and whose copies have not moved for ten seconds, says that it is *stuck*.
The leaders then give the last copies of the oldest such owner to the others. It must be the oldest, since that can count on all the rest. They wait while an owner that has gone is expected back, whose room would cost no eviction.
The tests are `test_owners_that_are_stopped_at_once_come_back_though_one_stands_still_for_a_while`, `test_with_one_copy_owners_that_are_stopped_at_once_make_way_for_each_other` and `DeparturesTest.OwnersThatAreStuckMakeWayForTheOldest`.
It needs format 12. A whole fleet without disks that is stopped and left alone now shrinks by an owner a minute, and evicts as drains in turn would. If the others cannot hold the oldest's pins, it still takes one more machine.

**Not chosen.** Having each leader order its missing copies first. A shard that had none left would fill the pool while another still had some.
Draining the oldest owner first: it may be too large for the added machine, while another would fit.

A check of those turns found that an owner with no pins, which is first in line, passed for stuck while there was no room at all, so that all moved at once when a machine came. No room now stops that clock too,
and `Drains.AnOwnerKeepsItsTurnUntilItsUnpinnedValuesHaveMovedToo` asks for it.
