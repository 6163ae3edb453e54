# Bug 531: stale files under a mount point pass for the disk

**Found by** a check of K1's fix. A start before the mount labels the bare folder, once repair has ended
its wait. If every holder of a value later starts on such a folder, the value is given up, though the drives have it.

**Cause.** The folder has the pool's id, so it counts as an old copy of the disk, which gives what it has and ends the wait.

**Fix.** Only the disk that an awaited run has written ends the wait, and the label's writer tells. An older one gives
what it has, and is used, but its label keeps its old writer until every shard has been whole. No file's format changes.
A run that did without its disk would make the real one look old, so it tells the root which writer to look for.

**Not chosen.** A stand-in could take a new id, but a crash before the root heard of it would cost the kept pool, and a
copy of the folder would still pass.

**Tests.** `test_stale_files_under_the_mount_point_do_not_pass_for_the_disk`;
`OldCopiesOfTheDisksGiveWhatTheyHaveAndEndNoWait`, which catches `check-disk-writer` and `sign-no-stand-in`.

**Cost.** Nothing tells stale files from a backup that was restored on purpose. If all holders of a value start on
backups that lack it, it gives `Retry`, where it was not found. To keep the rest, drain each before `--fresh`.
