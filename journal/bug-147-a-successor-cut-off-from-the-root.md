# Bug 147: a successor that the root's leader cannot reach is not taken in

**Found by** a tester of the core.

**Open.** Nothing is lost, and the fleet serves on.

**How it shows.** A master's host is replaced while the link between the new host and the root's leader is down. The successor waits for as long as that lasts, and the status says that no group has called for it.
If the old host is dead, three masters have no spare meanwhile.

**The cause.** Only the root's leader proposes a succession, and only for a disk that it has itself found at that master's address. The root is lent to a voter that reaches a laggard, but a successor is no member yet.

**The test.** `test_a_successor_is_taken_in_though_it_is_cut_off_from_the_roots_leader` is expected to fail.

**Why it is not fixed.** The leader would have to retire a disk on another master's word of who answers at an address, which [bug 15](bug-15-empty-disk-gives-up.md) warns against, or lend the root for a disk that it knows nothing of.
Neither was tried. Mending the link ends the wait, and so does any change of the root's leader.
