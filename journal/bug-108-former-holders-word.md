# Bug 108: a stopping owner went on the word of a holder whose copies had moved since

**Found by** a tester who read what [bug 64's fix](bug-64-an-answer-for-no-copy.md) rested on.

**How it showed.** An owner was cut off from the masters and told to stop, and the other holder confirmed its values. That holder was drained to a third owner, which crashed.
The first owner left at its `--drain-timeout` with the last copies, and every one of those pinned values was lost.

**Cause.** A value is confirmed once, and only a damaged copy took that back.

**Fix.** An owner marks each copy that it confirms. `Staying` counts those of them that it has ceased to hold while their values may live on: they are damaged, have moved away, or were
offered to a write that came to nothing. When the count grows, the asker asks for everything again. That replaces the count of all damaged copies.

**Tests.** `test_an_owner_does_not_go_on_the_word_of_a_holder_whose_copies_have_moved_since` and `Departures.AHolderWhoseCopyMovesAfterItsAnswerCountsNoLonger`.

**Cost.** While the other holder's copies are moving too, an owner with more than 32,768 slots cannot finish a lap of questions. It outstays its timeout until those moves, or its own, end.

**What is left.** The answerer must have heard of the move. If it is cut off from the masters too, and the new holder dies, the asker still goes.
`test_an_owner_does_not_go_on_the_word_of_a_former_holder_that_is_cut_off_too` is expected to fail. Neither need hear anything of the move, since the new holder may have had the value
as a cache. So to them it is an outage of the masters, and the only fix is to stay through every such outage. That would break the promise that a SIGTERM has a deadline
(`test_sigterm_has_a_deadline_without_masters`) at each one, for a loss that takes two cuts and both of a value's holders.
Nor would it take that risk away. An owner that goes at its timeout always leaves values with one copy, and the same crash a moment later loses them just the same.
