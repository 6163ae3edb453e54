# Bug 1411: a container's own boot id dropped a kept pool

**Found by** a tester who tried what other stores' users have reported.

**How it showed.** A runtime mounted a new `boot_id` at each start. Containers that were made anew without the keeper's
volume joined at once, and 30 pins were lost. The same id let two containers on one host hold both copies of a value,
which was the rest of [bug 955](955-two-containers.md).

**The cause.** Any file at that path was taken for the kernel's word.

**The fix.** An id counts only if it is in procfs. Otherwise the kernel is unknown, which proves no reboot, and the
owner asks for `machine`.

**The cost.** Owners in such containers need `machine`. After a real reboot they may wait for an operator, if their
pools had last copies.

**The tests.** `test_a_runtimes_own_boot_id_is_no_boot`, and
`test_an_owner_that_cannot_tell_its_kernel_asks_for_a_name`.
