# Bug 685: repairs into pools took the places of unread disks

**Found by** a check of the fix of 534, in a random walk of restarts. Three owners rebooted in turn, and none could
open its disk. Then 3 to 17 of 150 values ended, each of which two intact disks had.

**Cause.** An owner without its disk has an empty pool, so a repair could give it another owner's awaited place. An heir
hands back only its own predecessor's place. Once both places of a value had gone so, evictions ended it.

**Fix.** `would_flood` no longer excuses such a repair for the target's ample room. While another holder's disk may have
the value, the place goes to no other owner whose disk is out of order. Pins and drains move as before.

**Test.** `test_no_value_ends_that_is_on_two_unread_disks` failed in 3 of 8 runs before, and in none of 16 after.

**Cost.** If only such owners have room, an unpinned value keeps one readable copy until a disk is mended.
