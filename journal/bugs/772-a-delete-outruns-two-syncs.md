# Bug 772: a delete was acknowledged before its witness record was synced

**Found by** a check of [the witness records' fixes](18-old-backups.md#the-records-own-gaps), which caused it.

**How it showed.** With syncs of 200 ms, a delete was acknowledged unsynced.

**Cause.** It may need two syncs, but waited only 250 ms.

**Fix.** It waits twice as long. A start that finds a record makes one sync and not four.

**Test.** The case needs syncs that take between 125 and 250 ms, which busy cores do not keep to, so it was only run by hand.

**Cost.** A folder that begins to hang holds writes up for half a second, once. The four syncs of a first or fresh start count as one, so writes in that moment may not wait.
