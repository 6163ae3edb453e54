# Bug 571: owners whose disks opened slowly let a backup lead

**Found by** a check of backups. With disks that took 7 s to open, restored masters elected and missed 40 pins of 40.
The owners then refused the right masters.

**Cause.** After 5 s an owner checked in without its label, and so counted as present in the roll call. It then ignored
the label's commits, though it had joined nothing yet.

**Fix.** Such a check-in says `is_opening_disk`, and does not count. Meanwhile the owner chooses only a fleet whose root
has a leader without it. If it has chosen none when the label comes, that counts in full.

**Tests.** `test_disks_that_open_late_still_object_to_a_backup` in tests/cluster/disk/test_unread_disks.py. The sabotage switch is `abstain-while-opening`.

**Cost.** A hint in format 12, which masters of 0.2 do not get. If most masters restart while the disks of half the
owners hang at their start, the roll call waits for a disk, or for `poolkv recover`.
