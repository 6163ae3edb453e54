# Bug K1: a start before the disk was mounted gave its values up

**Found by** a reading of the manual, which warned of it. One such start of both holders lost 40 pins of 40.

**Cause.** A blank folder had no pool id, so the owner registered with a new one, and the root stopped awaiting its
predecessor.

**Fix.** An owner with a disk and no kept pool registers with the root's `last_id`, unless `--fresh` is given. A disk
with another id, or none, is a stand-in. It gets no label while a predecessor is awaited, or the next run would take it
for the real one. To use it meanwhile under an id of its own was rejected: the right mount would then hide values that
had been left to it.

**Tests.** The `unmounted` cases in tests/cluster/disk/test_unread_disks.py;
`DiskRestarts.LastCopiesOutlastStartsOnOtherDisks`, which catches the switch `await-unread-disk`.

**Cost.** A new drive is `unusable` until the old one has no last copy (bug 530). If every holder of some value has
lost its drive, the fleet is unhealthy until an operator gives `--fresh` or `poolkv remove`.
