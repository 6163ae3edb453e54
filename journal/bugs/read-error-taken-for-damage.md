# A passing read error cost a master its disk

**Found by** a reading of the masters' storage after the fix of bug 11.

**How it showed.** By reading, after [bug 11](11-swallowed-write-error.md), and then in a unit test. A master that started while its reads failed set its disk
aside, though nothing on it was wrong. If a majority's network disks are away together, every group stops, and the status advises a reset.
The fix of [bug 12](12-cached-pages-believed.md) made it likelier, since every start now reads the device.

**Cause.** A failed read counted as a torn record, and a folder that could not be listed as an empty one.

**Fix.** Such an error in anything that the disk has promised to keep ends the master with status 1 and a line that says what to do. Its files stay, and systemd or Kubernetes starts it again.

**Test.** `AReadThatFailsIsNotTakenForDamage` has the kernel fail every read, and then every listing. It fails without the fix.

**Cost.** A sector that is unreadable for good now needs an operator, who gives the master an empty disk. So does a file that a file system with checksums
refuses to read. Bytes that are read and are wrong still heal by themselves.

**What failed.** The first version gave up at any read error, and bug 12's test caught it. On ext4 a page whose write had failed stayed unreadable until the volume was
mounted again. It lay beyond the manifest's end, where an error now counts as a torn write, as it did before.

**Not chosen.** To set the disk aside after some minutes of errors is a guess, and would be wrong on all masters at once.
