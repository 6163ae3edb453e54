# Bug 1102: one late key makes its whole batch unknown

**Open.** Found by [the check of the mirrors](../check-of-mirrors.md), though they have no part in it. Nothing is lost. 0.3 acknowledged the other keys.

**How it shows.** One key of a batch of pins waits until the timeout, as an `if_absent` does for a holder that is restarting. The others have taken effect long before, but are
`OutcomeUnknown`. By the code, the same holds for plain puts and for deletes, and the owner's log blames `--state-dir`. A `save` is not affected.

**The cause.** Such writes are acknowledged only once [the witness record](../witnessed-writes.md) is synced. `Acknowledgements` begins that sync when the core answers the batch,
which here is at its deadline.

**What a fix would take.** To begin the sync at each key's success, and to judge each outcome by its own ticket. The core tells the daemon only of whole batches.

**The test** is `test_the_other_keys_are_acknowledged`.
