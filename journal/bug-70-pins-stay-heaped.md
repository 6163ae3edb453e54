# Bug 70: after one restart, pins filled the other owners for good

**Found by** a tester of the operator's tools.

**How it showed.** Three owners were each 70% pinned. One was restarted, or paused for 20 s. It ended at 9% and the others at 100%, every put was refused, and `poolkv wait` never passed.

**The cause.** While it was away, its copies were rightly made again on the other two. Nothing ever moved a copy off a live owner, and pins are never evicted.

**The fix.** Shards' leaders [relieve an owner](../docs/internals/protocol.md#members-silence-and-repair) that has far more pins than another, by the same orders as a repair.
A leader's figures are old, and other shards' leaders act on them too. So the target itself stops halfway, and no move makes anybody as crowded as its source was.

**The test.** `test_pins_spread_again_when_an_owner_is_back`.

**The cost.** A `Repair` has one more field. Beyond 80% of a pool, pinned copies may move with no fault, are told as `repair` events, and may evict unpinned values where they arrive.
Relief waits until [every missing copy has been tried](bug-104-no-relief-while-stuck.md).

**What is left.** Puts are still refused while the owner drains or is away, if its pins fill the others. Nobody knows then that it will be back, and we put
a pinned value's copies before new puts. `test_other_hosts_can_put_while_an_owner_with_many_pins_stops` is expected to fail.

**Not chosen.** Keeping a part of each pool from repairs. Pinned values would then stay short of copies although there is room for them.
Not beginning a drain whose pins cannot all fit. That helps only if the successor joins within 3.5 s, since the repairs fill the pools after that. And it leaves all of the owner's pins
with one copy during the restart, where now only those are that find no room.
