# Bug 812: after a power cut, pins that were put again took their room twice

**Found by** a check of the fixes to the disk. It came with the fix of [700](700-new-pins-shut-old-pins-out.md).

**How it showed.** Pools were 62% pinned. After a power cut the same 80 pins were put again, before `reclaim-disks`. 36 were refused, and then every unpinned put, until that order.

**The cause.** A found pin's row keeps room in the pool. Only its claim showed that the value had ended, and claims wait for the order.

**The fix.** Such a row ends as soon as its owner hears a record with another value for its key. The row's value was committed before this run began, so it is the older one.

**The test.** `test_pins_can_be_put_again_after_a_power_cut`.

**The cost.** One search by key for each record, while any found pin is unclaimed.

**The second fix.** An owner heard no such record if the pin was deleted, or put again on other owners. So while unclaimed pins keep any copy out, they are looked up, 64 in each step, and the rows of those
that have ended go. `test_pins_that_end_unheard_leave_their_room` shows it.

**Its cost.** Up to 2,560 lookups a second meanwhile. The first puts that are kept out wait up to 500 ms, and later ones are refused at once. A lap over thousands of pins takes longer than that, and puts are
refused until it has met the ended ones.
