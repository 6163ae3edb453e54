# Bug 823: values that are pinned later are written beyond the limit

**Found by** a check of the disk. It came with the fix of [755](755-rows-that-hide-their-pins.md), which was worse.

**How it showed.** Under a limit that allowed 4.3 MiB, to pin 20 MiB of values that were on the disk wrote all of them within seconds.

**The cause.** `WriteBehind::mark_pins` wrote each again, once, and neither asked nor charged `DiskAdmission`. Nor did `move_pins`.

**The fix.** No row is written again for a pin. [The shards say what room the pins need](../room-for-pins.md), so a row need not.

**The test.** `test_pins_keep_to_the_write_limit`.
