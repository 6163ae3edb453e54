# Bug 1435: a lineup that repeated a mirror aborted an owner

**Found by** a tester of the guards, with a relay that added one message.

**How it showed.** After a `Lineup` that named one mirror nine times, a `match` of 1,024 keys broke an invariant.

**The cause.** The owner kept the list unchecked, and put each key into a mirror's question once for each time that it was named. The fuzzers' lists had at most five elements.

**The fix.** The gate closes a link whose lineup is long or has repeats. Each of the fuzzers' inputs may now have one list of thousands.

**The cost.** None.

**The test.** `GateTest.AnOwnerTakesNoLineupWithRepeatsOrWithoutEnd`.
