# Bug 561: a save's wait for its twin ignored its patience

**Found by** a check of the clients.

**How it showed.** With a patience of 50 ms, a new block was saved after 5 s, behind another worker's save that awaited a repair.

**Cause.** Patience was held only against the credit's line.

**Fix.** The wait for twins ends with the patience, and the save goes on.

**Test.** `test_a_save_waits_for_no_twin_beyond_its_patience`.

**Cost.** It may then copy a block that its twin is saving too.
