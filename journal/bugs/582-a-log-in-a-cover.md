# Bug 582: log segments go into a cover

**Found by** a check of the fixes. A master whose folder was covered went on confirming puts. Restarted after the cover
had gone, and before new snapshots, it set its disk aside and started empty. Every get was told to retry. It was tried
with one master only.

**Cause.** Segments are made by name, which [541's fix](541-snapshots-in-a-cover.md) left as it was.

**Fix.** A master opens its folder once, as a `Folder`, and makes, renames, lists and reads every file through that
descriptor: segments, spares, snapshots, the label and the cluster id. So 541's check has gone. Only the watch and the
operator's orders still go by name, since they are about what others see. The status tells of a cover as before.

A folder that is deleted and made again used to get the later segments. Now no file can be made, so the log goes on in
its open segment, and masters in that state can still be restarted one at a time.

**Cost.** One descriptor.

**Test.** `test_a_restart_soon_after_a_cover_has_gone_loses_nothing`, which now waits for a new segment in either
folder, `NothingGoesIntoAFolderThatHasTakenItsName` and `TheLogGoesOnInAFolderThatHasBeenDeleted`.
