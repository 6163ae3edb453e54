# Bug 147: a successor that the root's leader cannot reach is not taken in

**Found by** a check of the core.

**How it shows.** A master's host is replaced while the link between the new host and the root's leader is down. The successor waits for as long as that lasts, and the status says that no group has called for it.
If the old host is dead, three masters have no spare meanwhile.

**The cause.** Only the root's leader proposes a succession, and only for a disk that it has itself found at that master's address. The root is lent to a voter that reaches a laggard, but a successor is no member yet.

**The fix.** A voter that finds a successor reports it as lagging in the root, and the root is lent for such a disk though it is no member. So the leader that retires a disk has still found the other one itself,
as [bug 15](15-empty-disk-gives-up.md) asks. No format changed.

**The tests.** `test_a_successor_is_taken_in_though_it_is_cut_off_from_the_roots_leader` and `PartialCutTest.TheRootIsLentToAVoterThatReachesASuccessor`.

**The cost.** Two changes of the root's leader, during such a cut only.
