# Bug 1635: a host's first container stays one machine with those that it leaves

**Found by** a tester of the gate for last copies.

**How it shows.** Two containers share a kernel, and the first moves to another host with its host name. Both still have
that machine name, so a fleet of two refuses every put. Release 0.4 does the same.

**The cause.** The other container was given the first one's name, and nothing regroups the kernel that an owner has left.
This is the rest of [bug 1460](1460-one-machine-for-good.md).

**Why it is open.** The root does not keep the host name that it overwrote. By reading, a restart of the other owner mends it.

**The test.** `test_owners_part_once_the_first_has_moved` is expected to fail.
