# Bug 108: a stopping owner went on the word of a holder whose copies had moved since

**Found by** a check that read what [bug 64's fix](64-an-answer-for-no-copy.md) rested on.

**How it showed.** An owner was cut off from the masters and told to stop, and the other holder confirmed its values. That holder was drained to a third owner, which crashed.
The first owner left at its `--drain-timeout` with the last copies, and every one of those pinned values was lost.

**Cause.** A value is confirmed once, and only a damaged copy took that back.

**Fix.** An owner marks each copy that it confirms. `Staying` counts those of them that it has ceased to hold while their values may live on: they are damaged, have moved away, or were
offered to a write that came to nothing. When the count grows, the asker asks for everything again. That replaces the count of all damaged copies.

**Tests.** `test_an_owner_does_not_go_on_the_word_of_a_holder_whose_copies_have_moved_since` and `GracefulStops.AHolderWhoseCopyMovesAfterItsAnswerCountsNoLonger`.

**Cost.** While the other holder's copies are moving too, an owner with more than 32,768 slots cannot finish a lap of questions. It outstays its timeout until those moves, or its own, end.

## If both are cut off

**How it showed.** The answerer must have heard of the move. If it was cut off from the masters too, and the new holder died, the asker still went. Neither need hear anything of the move,
since the new holder may have had the value as a cache. To them it is an outage of the masters.

**The first decision** was to leave that. The only fix is to stay through every such outage, and a SIGTERM was promised a deadline. But that traded confirmed values for a wait, which is the wrong way round.

**Fix.** Another holder's word counts only for a copy whose record is current: it has a grant of this epoch, and its shard's lease holds. A lease alone would not do, since it comes back before the audit
of the records. The switch `leave-on-current-records` turns the rule off.

**Tests.** `test_an_owner_does_not_go_on_the_word_of_a_former_holder_that_is_cut_off_too`, `test_nor_does_it_go_as_soon_as_it_has_its_leases_back` and `GracefulStops.AHolderCountsOnlyOnACurrentRecord`.

**Cost.** Without masters, an owner that holds values stays until they return, or until a second signal.

**What that missed.** In 6 of 2,000 seeds of [the simulator](../simulator.md), the cut, the move, the crash and the signal all came within one lease, and the owner still went.
So the lease must have been asked for after the signal: `GracefulStops.ALeaseFromBeforeTheStopMakesNoRecordCurrent`. That costs one renewal, 200 ms, and only with a shorter `--drain-timeout` than that.

**What no rule can give.** During the stop a record may grow one lease old, and an answer 1.5 s. A holder that dies in that time is as one that dies just after the owner has gone, and an owner that goes at its timeout always leaves values one copy short.
