# K22: a drain waited a minute for an awaited holder

**Found by** the simulator, which was then [given an excuse](../changed-tests.md#checks-that-were-loosened-for-disks).

**The cause.** The drain's only target shared a machine with a holder that had shut down. So it could not take the draining owner's place, and the other's was
kept for a minute.

**The fix.** If a drain finds no target, the leader has a holder that is away replaced at once. The simulator's excuse is gone.

**The test** is `test_a_drain_takes_the_place_of_a_holder_that_has_shut_down`.

**The cost.** That holder's successor gets those copies back only by repair.
