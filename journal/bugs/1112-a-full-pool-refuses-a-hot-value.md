# Bug 1112: a host that is full of pins reads no hot value

**Found by** a failure of the test of [bug 904](904-a-host-full-of-pins-reads-nothing.md), on a busy machine. 0.3 does the same on plain links.

**How it shows.** Of four reads of one remote value into a buffer, the first succeeds, and the others get `Retry` at once: "the pool is full". So it went on 12 of 12 hosts. No answer is wrong.

**The cause.** A read turns to the pool if its value is hot, if no link is spare, or if two loans have not brought it. It never turns back, though a loan needs no room.
In the same trial, 4 of 9 hosts needed a second loan for their first read over sealed links. If that is slow too, the test of bug 904 fails.

**The fix.** After `kPoolFull`, `Copier::read_in_turn` goes on to its next way by loan, and takes along the rest of a prefix that ended there. For a hot value that is the ordinary second loan.
After the pool's way come two more, with `Direct::kOnly`: the holder has the pool's longest patience, 400 ms, and the owner waits for a spare link. The pool is asked last, since only its answer says why a value has not come.

**What was not chosen.** Loans until the deadline would make a restore wait for dead holders. The owner could turn back by itself, but only the worker knows that a loan has failed.

**What it costs.** The core cannot tell a link that is not yet open from one that is never lent. So in TLS a full pool now says `Retry` 500 ms later, and ends a restore 50 ms later.

**The tests.** `test_a_host_that_is_full_of_pins_reads_a_hot_value`, `test_a_host_that_is_full_of_pins_restores_a_hot_prefix` and `ReadsBesideAFullPool.*`.
