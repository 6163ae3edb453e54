# Bug 532: before an upgrade was finished, a holder's save waited for a bad disk

**How it showed.** A check of [335's fix](335-a-slow-disk-taken-for-hung.md) saved blocks that lay on a hung disk, from their other holder. No try succeeded.

**The cause.** A stranded value gives way to a save, but not to a holder that stops, and only format 12 says which of them asks.

**The fix.** A holder that stops asks only about copies that were vouched for, so any other question is a save's. It costs nothing.

**Test.** `test_a_holder_saves_values_that_lie_on_a_bad_disk`. The sabotage switch is `know-older-saves`.
