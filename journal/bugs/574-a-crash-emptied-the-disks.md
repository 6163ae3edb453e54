# Bug 574: a crash with kept pools emptied the disks

**Found by** a check of restarts. After owners and masters had crashed, the disks had no copies, and a later power cut
lost 40 values of 40.

**Cause.** The pools made every shard whole, so the disks, which were in doubt, dropped all rows. Nothing wrote those
values again.

**Fix.** A row whose value this run holds is claimed, and not dropped: whatever the disk has forgotten, that value has
not ended.

**Tests.** `DiskRestartsWithKeepers.ADiskInDoubtKeepsTheRowsOfWhatThePoolHas`.

**Cost.** One more claim for each such row.
