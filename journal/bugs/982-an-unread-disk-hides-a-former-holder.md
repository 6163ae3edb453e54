# Bug 982: pins stayed unreadable beside a former holder that had them

**Found by** [a test of the rules of durability](../attacks-on-durability.md), before any release had [former holders](../former-holders.md).

**How it showed.** Two owners with sound disks shut down, and their pins moved to two with bad disks. Then all hosts rebooted. Gets of the pins gave `Retry`, though both sound disks had them and their owners ran. 0.3 served them, since it never moved a pin's last copy off a disk.

**The cause.** A value fell back only once every holder was gone. But an heir that cannot read its disk has its predecessor awaited for as long as a record names it.

**The fix.** `Reinstate`: if no holder can send the value, a former one that runs changes places with such a predecessor. That one stays a former holder, so nothing is given up.

**Not chosen.** To do so for any holder that is away. One that comes back with its copy in memory would give that up, for a row that nobody has read lately.

**The tests.** `test_pins_come_back_from_a_new_holder_that_boots_without_its_disk`, and `HandoversTest.OneChangesPlacesWithAnAwaitedHolderAndWithNoOther`. The model does not have this step.
