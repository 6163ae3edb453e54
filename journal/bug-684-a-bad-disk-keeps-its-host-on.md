# Bug 684: a host with a bad disk does not power off without masters

**Found by** a tester of the fix of [bug 624](bug-624-the-last-host-stays-on.md).

**The cause, by reading.** Only the root says that another holder has closed its disk, and only a leader that a record is current.

**It is open**, and no fix has been tried. The tester also saw the last owners stay if one of them restarts after the quorum has gone, or if each is awaited before the next is stopped.

**The test.** `test_a_host_with_a_bad_disk_powers_off`.
