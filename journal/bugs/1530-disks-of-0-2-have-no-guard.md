# Bug 1530: disks of 0.2 had no guard

**Found by** a tester of the operator's tools.

**How it showed.** Owners of 0.2 were stopped with their pools kept, and started as 0.4 without `disk`, or with `--fresh`. They joined at once, and every value that was only on their disks was lost.
The same slip did that after a sound upgrade too, if nothing had been put since.

**Cause.** The root knows that an owner has a disk by its mark. Format 11 has none, and a later run made one only after a write.

**Fix.** A run marks a disk that has no mark at its first sync. `--fresh` passes the root's guard in any case.
An heir without a disk, whose predecessors are neither marked nor known to have had none, keeps them awaited until the shards owe them nothing, as it would for a missing drive.

| Option | Verdict |
|---|---|
| Hold such an heir at the root's guard. | The root cannot tell a fleet of 0.2 without disks from this one, and the kept pools' values count as last copies. Each such fleet would need an operator for each owner. |
| **Let it join, and end the wait only on the shards' word.** | A fleet without disks has all its copies in its pools, so nothing is owed. |

**Cost.** If such a pool has lost a last copy, that value is awaited and not reported lost, until the owner is drained and removed.

**Test.** `test_nor_those_on_a_disk_of_0_2`.
