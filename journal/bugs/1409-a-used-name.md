# Bug 1409: a new host under a name in use ended that owner's last copies

**Found by** a tester who ran a fleet by the manual.

**How it showed.** One of two hosts was dead. A new host was set up with the live one's name, which fenced that owner.
It dropped its pool, and all 30 pins were lost.

**The cause.** The root guarded a registration only if the successor said that it left a pool or a disk behind, and the
successor took any other boot id for a reboot.

**The fix.** A registration goes through [the gate](../last-copies.md#evidence-that-still-holds-at-the-commit) while the
predecessor still answers. And another boot id proves a reboot only under the same machine name or address, which covers
a predecessor that is restarting or cut off.

**The cost.** A host that comes back under another machine name and another address waits while its former pool had last
copies, until an operator says that the pool is gone.

**The tests.** `test_a_new_host_waits_under_the_name_of_an_owner_that`, and
`LastCopies.KeepOutAnotherOwnerUnderTheNameOfOneThatRuns`.
