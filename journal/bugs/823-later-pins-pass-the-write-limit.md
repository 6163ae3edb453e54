# Bug 823: values that are pinned later are written beyond the limit

**Found by** a tester of the disk. It came with the fix of [755](755-rows-that-hide-their-pins.md), which was worse.

**How it shows.** Under a limit that allowed 4.3 MiB, to pin 20 MiB of values that were on the disk wrote all of them within seconds.

**The cause.** `WriteBehind::mark_pins` writes each again, once, and neither asks nor charges `DiskAdmission`. Nor does `move_pins`.

**Still open,** as `test_pins_keep_to_the_write_limit` shows. To ask there would leave rows unmarked for longer. That has not been tried, for lack of time.
