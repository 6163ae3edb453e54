# Bug 125: `recover` never worked while a host ran that had missed its replacement

**Found by** a check of the fix of bug 93. It is older than that fix.

**How it showed.** A master's host was replaced while it was down. After a power cut that took another master for good, that former host booted too. `poolkv recover` gave its order, the groups stayed without leaders,
and the status asked for the same order again. Nothing was lost.

**The cause.** A master gives a voter up only once it has heard every disk that the tool heard. The two disks of one name never linked, since the former did not know that its name was elsewhere, and had no vote.

**The fix.** A master also dials a disk's [former address](99-old-hosts-lose-each-other.md) while such an order waits for its answer. If that host hears first that it is retired, and ends, the order must be given again, as the tool says.

If two former hosts of a master that has been removed both run, the tool refuses, since no owner reaches one of them. It now says to switch them off.

**The test.** `test_recover_works_while_a_host_runs_that_has_missed_its_replacement`. The fix costs nothing.

**It came back** with [the roll call](../roll-call.md), and this test caught it in a run where the former host had not yet heard that it was retired. The successor now refused the order, since owners heard a disk that it did not, and it dialled that
disk only for an order that it had taken. So a master that has not caught up now dials the former address of any disk that an owner hears. No order has to be given twice.
