# Bug 530: with no spare machine, a new drive was never used

**Found by** a check of K1's fix, which caused it. After 90 s, over a third of the values had one copy.

**Cause.** A stand-in waited until every shard was whole, and repair waited for a usable disk.

**Fix.** Renewals say whether a lap under the present roster found a usable copy of every value. Then the old drive has
no last copy, and the stand-in is used. It first waits until holders that died at the same time would have been noticed.

**Tests.** tests/cluster/disk/test_replaced_drives.py.

**Cost.** A hint in format 12. Without it such an owner needs `--fresh`.
