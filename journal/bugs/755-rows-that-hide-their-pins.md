# Bug 755: a value that was pinned after it was written had an unpinned row

**Found by** work on bugs 700 and 702, by reading.

**How it showed.** With [bug 700](700-new-pins-shut-old-pins-out.md) fixed, new pins would still have shut out those that a put with `if_absent` had pinned.

**The cause.** The record's flag was copied to the row only in the owner's memory, so an heir learnt of the pin only from its claim.

**The fix.** Such a value is written again, as a pin that moves is: its old row stays until the new one is durable. To change the row in place would let a power cut tear it.

**The tests.** `test_pins_can_be_read_after_a_power_cut[True]`, and `DurablePins.KeepItThoughTheyWereWrittenUnpinned`, which catches `mark-later-pins`.

**The cost.** One more write of such a value, beyond the write limit. A row stays unmarked while the disk has no free room for the second, and 0.2's rows until they are first claimed.
