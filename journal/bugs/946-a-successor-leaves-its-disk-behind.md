# Bug 946: a start with `--fresh`, or without the disk setting, ended a disk's last copies

**Found by** a review of the fix of [bug 945](945-remove-ends-last-copies.md).

**How it showed.** Two owners with disks held 30 pins, and both were stopped. One was started with `--fresh`, or from a file that had lost its `disk` line. Its copies were given up at once, though the other owner might never return.

**The cause.** A run that registered without its predecessor's pool ended the wait for that one. `--fresh` had erased the disk even before that.

**The fix.** [The root judges such a registration](../last-copies.md) as it does a removal, and `--fresh` erases only once the owner has joined.

**The tests.** `test_no_successor_leaves_last_copies_behind`, `test_such_a_successor_joins_by_itself_once_it_may`, and `LastCopies.KeepOutAFreshSuccessor`.
