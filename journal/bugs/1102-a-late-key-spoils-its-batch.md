# Bug 1102: one late key makes its whole batch unknown

**Found by** [the check of the mirrors](../check-of-mirrors.md), though they have no part in it. Nothing is lost. 0.3 acknowledged the other keys.

**How it shows.** One key of a batch of pins waits until the timeout, as an `if_absent` does for a holder that is restarting. The others have taken effect long before, but are
`OutcomeUnknown`. By the code, the same holds for plain puts and for deletes, and the owner's log blames `--state-dir`. A `save` is not affected.

**The cause.** Such writes are acknowledged only once [the witness record](../witnessed-writes.md) is synced. `Acknowledgements` begins that sync when the core answers the batch,
which here is at its deadline.

**The options.**

| Option | Verdict |
|---|---|
| Sync at each key's success. | The last key's sync would queue behind the first one's, so every batch would wait for two. |
| End the core's wait before the deadline. | It would have to guess how long a sync takes. |
| **Sync the keys that have succeeded once their batch has been open for 20 ms more, or for a quarter of its remaining time.** | A quick batch still costs one sync. At the deadline, each key is judged by the first sync that covers it. |

**The tests** are `test_the_other_keys_are_acknowledged` and `AcknowledgementsTest.ALateKeyPutsOnlyItselfInDoubt`.
