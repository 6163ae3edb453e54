# Bug 148: a reset waits for the owners' restart if no disk that is left has the fleet's id

**Found by** the simulator, with seed 502108802.

Nothing more was lost by it, and the tool named the way on.

**How it showed.** One master's disk stalls in the first half second of a founding, and the others' disks are lost before it has caught up. `poolkv reset` is then refused until the owners have been restarted.
The simulated operator does not restart owners, so there the fleet stays down.

**The cause.** The root's first leader draws the fleet's id, and that disk never applied the entry. So no master names the owners' fleet, and [a master that cannot speak for their fleet takes no reset](82-forged-reset-after-a-missed-one.md).

**Why it was not fixed.** To the owners it looks like a stray master, while their own are away. To obey it would bring bug 82 back, which loses every value.

## How it ended

`reset` went with [the roll call](../roll-call.md#the-four-rules). Such a fleet is formatted anew, which asks no old disk, and its owners follow without a restart:
`test_a_fleet_is_founded_anew_under_its_owners_though_no_disk_that_is_left_has_its_id`.
