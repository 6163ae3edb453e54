# Bug 354: an unread disk was taken for empty

**Found by** a check. After a shutdown, both holders started once with disks that they could not open. Every value was
given up, though its bytes were intact.

**Cause.** Such an owner registered without its predecessor's pool, as one with no disk does, and reported that it had
reclaimed everything. So did one whose first sync failed.

**Fix.** It registers with the root's `last_id`, and its predecessor stays awaited until every shard has had all its
copies, or until `--fresh` or `poolkv remove`. A first sync is tried again every second. The status names these owners.
The bug had stayed open because such a fleet is not ready. But it is short of copies, and its owners serve meanwhile.

A check of the disk saw a like loss by reading: an index with a blank header, and no whole one, was taken for new, and
its rows were cleared. No row is written before both headers, so it is now `unusable`, and left as it is.

**Tests.** tests/cluster/disk/test_unread_disks.py; `DiskRestarts.LastCopiesOutlastDisksThatFailAtFirst`;
`FilesOfADisk.AreNotTakenForNewIfTheyHaveRowsUnderBlankHeaders`. The simulator no longer excuses an unusable disk.

**Cost.** While all holders of some value are so, `poolkv wait` fails, and an exact get of it gives `Retry`. The disk was
not closed by the last run, so if most masters have restarted since it was, it needs `poolkv reclaim-disks`.
