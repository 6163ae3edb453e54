# Bug 965: a value that awaited its second CRC read as missing

**Found by** the first test of [the migration](../second-crc-migration.md) with a holder away. No release had it.

**How it showed.** A `get` waited for its whole timeout, and then gave not-found for a saved value.

**Cause.** The owner answered `kUnsettled`. Only a read that is not exact may get that, so the client takes it for the end of a prefix. The test of the cores expected the same status, and so passed.

**Fix.** An exact read gets `kNoSource`, which is `Retry`.

**Test.** `test_copies_that_disagree_are_a_reported_loss_and_never_served`.
