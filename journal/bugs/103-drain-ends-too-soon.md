# Bug 103: `poolkv drain` ended while an undecided put named the owner

**Found by** a review of the operator's tools, and then shown on real processes.

**How it showed.** With R = 1, a writer that had just lost its way to the masters stored a pinned value on another owner. `poolkv drain` said that nothing depended on
that owner, and it was switched off. The writer came back, and its put was confirmed with no copy anywhere. A SIGTERM would have been safe: see [bug 81](81-own-undecided-put.md).

**The cause.** The tool counted the records that name the owner. Only the owner knows which undecided writes may still do so.

**The fix.** A leaving owner reports that it is *spent* once it has no saved copy, has offered none to an undecided write, and has no put of its own that counts on it.
It takes no new copies, so that stays true. The tool waits for that too.

**The test.** `test_a_drain_waits_for_an_undecided_put_that_names_its_owner`.

**The cost.** A report has one more field. A drain ends up to a report later, or 8 s later if such a writer stays away, since the owner then has the shard decide against the put.

**What failed.** The first fix asked only an owner that was not silent. A check cut the holder off together with the writer, and lost the values as before. So the drain of a silent owner
now waits until it is back, and names `poolkv remove` for one that is dead: `test_a_drain_does_not_end_for_an_owner_that_cannot_say_what_it_has_taken`.
