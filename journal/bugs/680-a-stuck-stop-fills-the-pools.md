# Bug 680: a stop that could not end filled every pool with pins

**Found by** a check of the fixes of bugs 70 and 86, with R = 1 and pools 70% pinned.

**The cause.** A lone owner counts as stuck too, and the oldest stuck owner was exempt from the rule that no hopeless drain crowds a pool.

**The fix.** It is not exempt. The room of the other stuck owners counts towards its hope.

**The test** is `test_a_stop_that_cannot_end_leaves_room_for_puts`.

**A race remained.** In about one run of 50, a hopeless drain filled both other pools. By reading, it began before the leaders had heard of its latest pins.
So each drain counts as hopeless for its first 2 s. Then 150 runs passed, which at that rate is a sign and no proof.
