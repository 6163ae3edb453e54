# Bug 582: log segments go into a cover

**Found by** a tester of the fixes. A master whose folder was covered went on confirming puts. Restarted after the cover
had gone, and before new snapshots, it set its disk aside and started empty. Every get was told to retry. It was tried
with one master only.

**Cause.** Segments are made by name, which [541's fix](bug-541-snapshots-in-a-cover.md) left as it was.

**Open.** No fix was tried.

**Test.** `test_a_restart_soon_after_a_cover_has_gone_loses_nothing`.
