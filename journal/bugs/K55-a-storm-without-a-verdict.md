# Bug K55: `kept-storm` could end without a verdict

**Found by** [the closing check](../closing-check.md). It was a bug of the fault harness.

**The cause.** `fill_pools` leaves its pins until the end of a round. A procedure of the operator's in that round waited for health, which pools full of pins cannot reach.

**The fix.** No procedure begins while they are there, as after a lost pool. A first fix deleted them, which spared the round's other faults their full pools.
