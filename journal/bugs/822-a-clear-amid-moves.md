# Bug 822: a clear while pins moved gave several values one row on the disk

**Found by** a check of the disk. It came with the fix of [703](703-a-power-cut-after-a-move.md).

**How it showed.** A tenant cleared its namespace during a drain, and again later. Of 200 later pins in another namespace, 48 were gone after an orderly reboot. There was no fault.

**The cause.** The sweep after a clear took every row with `is_ahead`, and that flag outlived a row that had ended on its way. So each later sweep freed the free row again.

**The fix.** The sweep goes by the row's stage alone. The flag's other readers find their rows by value or check the stage, and so never meet a free one.

**The test.** `test_later_values_outlast_a_clear_of_moving_pins`.

**The cost.** None.

**Since then** [nothing on a disk moves](../tails-and-charges.md), and that fix has gone with its cause.
