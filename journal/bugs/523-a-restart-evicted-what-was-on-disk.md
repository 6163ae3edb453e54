# Bug 523: a restart evicted values that were on both disks

**Found by** a check of restarts. While workers only read, nine restarts with kept pools left 72 to 106 of 140 values.

**Cause.** An heir claims its rows after its pool. Meanwhile a victim's row did not count, so its shard evicted the
value.

**Fix.** A victim that is saved in memory has a record that names this run. So its row is saved on the spot, and needs
no claim.

**Tests.** `DiskRestartsWithKeepers.NothingIsEvictedForWantOfItsRowsClaim`.

**Cost.** None.
