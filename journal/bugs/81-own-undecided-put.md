# Bug 81: a stopping owner went with the only copy of its own undecided put

**Found by** a check of the fixes of bugs 2 and 64.

**How it showed.** With R = 1, a worker overwrote a pinned value and got `OutcomeUnknown`, since its owner did not hear the masters. That owner was told to stop,
and ended at its `--drain-timeout`. The put was committed with it as the only holder, so neither the old value nor the new one was left.

**Cause.** The owner guessed from a copy's role, writer and holders whether a record might yet name it. Its own put looked like one that names only others.
[Bug 65](65-a-reservation-keeps-its-owner.md) was the same guess, wrong in the other direction. It had a third fault, found by reading: the news of an older record, or
the end of the value's put, could make a cache of a copy whose `Adopt` was still undecided.

**Fix.** Each of the three writes that can make an owner a holder keeps an `Offer` on the copy for as long as it may do so, and a stopping owner goes by those alone.

| The copy | Keeps its owner |
|---|---|
| A reservation, a cache, or one that has ended | No. |
| Of its own put, which is not submitted yet or names only others | No. If such a put names this owner later, it names another too. |
| Of its own put, which is submitted and names this owner | Until the put is decided, or is given up unsent. |
| Of another's put | From the `Store` until the shard has spoken, or the writer says `Discard`. |
| Of a repair | From the `Adopt` until its decision. An owner that is told to stop before then declines the repair. |
| Saved, even if its eviction has been asked for | Until it has moved or ended, or another holder confirms it. |

A leader sends the record before each decision, so a copy is saved by the time that its offer ends.

**Tests.** `test_an_owner_stays_with_the_only_copy_of_its_own_undecided_put`, and in `GracefulStops`, those of an owner's own put and of its repairs.

**Cost.** While the masters are away, an owner whose own put is undecided stays beyond its `--drain-timeout`, whatever R is, as the put's other holders already did.
A second signal still ends it. The bytes of a repair that a stop interrupts are fetched again by another owner.
