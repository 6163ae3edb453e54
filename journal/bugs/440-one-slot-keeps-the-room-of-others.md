# Bug 440: one slot in place kept the room of aborted slots

**Found by** a check of the clients.

**How it showed.** After a restart, a slot of one byte kept 30 MiB.

**Cause.** Its buffer held the whole attachment open, and only the close of that gives a former worker's reservations back.

**Fix.** It holds its own room with [a write lease](K10-a-dead-workers-device.md), as a view does.

**Test.** `test_after_a_restart_a_slot_in_place_holds_only_its_own_room`.

**Cost.** None.
