# Bug K55: `kept-storm` could end without a verdict

**Found by** [the closing check](closing-check.md). It was a bug of the fault harness.

**The cause.** `fill_pools` leaves its pins until the end of a round. A procedure of the operator's in that round waited for health, which pools full of pins cannot reach.

**The fix.** Before any wait for health that begins a procedure, the harness deletes those pins.
