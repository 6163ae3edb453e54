# Bug 70: after one restart, pins filled the other owners for good

**Found by** a check of the operator's tools.

**How it showed.** Three owners were each 70% pinned. One was restarted, or paused for 20 s. It ended at 9% and the others at 100%, every put was refused, and `poolkv wait` never passed.

**The cause.** While it was away, its copies were rightly made again on the other two. Nothing ever moved a copy off a live owner, and pins are never evicted.

**The fix.** Shards' leaders [relieve an owner](../../spec/protocol.md#members-silence-and-repair) that has far more pins than another, by the same orders as a repair.
A leader's figures are old, and other shards' leaders act on them too. So the target itself stops halfway, and no move makes anybody as crowded as its source was.

**The test.** `test_pins_spread_again_when_an_owner_is_back`.

**The cost.** A `Repair` has one more field. Beyond 80% of a pool, pinned copies may move with no fault, are told as `repair` events, and may evict unpinned values where they arrive.
Relief waits until [every missing copy has been tried](104-no-relief-while-stuck.md).

**While it is away.** Puts were still refused while the owner drained or restarted, if its pins filled the others. Now those [stop at 80%](K3-drains-evict.md) while it is expected back, unless all of them fit.
So does a drain whose pins cannot all fit, since to fill the pools would free nobody. That holds with R = 1 too, and before `upgrade finish`.
The tests are `test_other_hosts_can_put_while_an_owner_with_many_pins_stops` and `test_a_drain_that_cannot_end_leaves_room_for_puts`.
More pins then have one copy during a restart. After a crash, or a minute's absence, pins' copies still come before puts: the pools are then full.

**Not chosen.** Keeping a part of each pool from repairs for good. Pinned values would then stay short of copies although there is room for them.
Not beginning a drain whose pins cannot all fit. That helps only if the successor joins within 3.5 s, since the repairs fill the pools after that. And it leaves all of the owner's pins
with one copy during the restart, where now only those are that find no room.

**What was left.** Pins that only just fit all move, so that [each keeps its copies](K3-drains-evict.md). With three owners that were 60 to 65% pinned, a put of an eighth of a pool was then refused until the owner was back.
A review of the changed tests found that. [New pins now stop](../room-for-pins.md) before a fleet gets there, as `test_other_hosts_can_put_after_a_stop_with_all_the_pins_that_may_be` shows.
