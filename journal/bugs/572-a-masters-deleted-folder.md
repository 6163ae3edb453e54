# Bug 572: a master's deleted folder counted as a disk

**Found by** a check of the operator's tools.

**How it showed.** After `rm -r` of a running master's folder the fleet stayed "Healthy.". After a second, a restart stopped every group.

**The cause.** Writes and syncs through open files succeed, whatever has become of their names.

**The fix.** `FolderWatch` looks at the names twice a second. The status, the metric and the count of spare masters then treat the disk like a stalled one.

**Not chosen.** To stop writing, or to exit. If a cleaner empties all masters' folders at once, that would lose what a restart in turn still saves.

**The tests** are in `test_masters_folders.py`. A file that is overwritten in place is still found only at the next start, like rot.
