# Bug 1112: a host that is full of pins reads no hot value (open)

**Found by** a failure of the test of [bug 904](904-a-host-full-of-pins-reads-nothing.md), on a busy machine. 0.3 does the same on plain links.

**How it shows.** Of four reads of one remote value into a buffer, the first succeeds, and the others get `Retry` at once: "the pool is full". So it went on 12 of 12 hosts. No answer is wrong.

**The cause.** A read turns to the pool if its value is hot, if no link is spare, or if two loans have not brought it. It never turns back, though a loan needs no room.
In the same trial, 4 of 9 hosts needed a second loan for their first read over sealed links. If that is slow too, the test of bug 904 fails.

**A fix** would have `Copier::read` ask for a loan again after `kPoolFull`. For a hot value once is enough. For slow holders that loan needs the patience that the pool's way has, and without a spare link it must wait for one.

**The test.** `test_a_host_that_is_full_of_pins_reads_a_hot_value`.
