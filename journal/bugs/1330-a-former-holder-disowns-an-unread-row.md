# Bug 1330: a former holder's heir disowns a value that its unread disk has

**Found by** seed 330007436 of `poolkv-sim --disks --kept-pools`, before any release had the fault.

**How it showed.** An owner crashes, and its values are repaired onto holders that have no durable row yet. Its heir takes the kept pool, and its disk is slow to open. The new holders lose power just then. A test lost 16 pins of 16, all of which were on the former holders' disks.

**The cause.** The heir claims its copy in memory, becomes a former holder by that claim, and drops the copy. When the shard gives it its place back, it finds no copy, and disowns the value. It knew not to report a missing row before its reclaim was over, but the disowning did not.

**The fix.** It disowns no such value until its reclaim is over. The shard goes on asking, so a row that is truly missing is disowned then.

A second reading found that this held only for a disk that opens in time. A place that has fallen back to the heir is owed to no predecessor, so a late disk was given up. Now the disk is awaited for those values too. The heir claims each in every epoch, so that it learns of its end.

To hand the place back to the predecessor would be tidier, but no command does that for a pin. To put off the falling back until the reclaim is over would hang an heir that lacks one drive, since each would wait for the other.

**The rest.** With a dead disk, such a record went on counting a copy that could not be read, and the heir was not ready until a restart. It now fetches the value from another holder, and no removal counts on it meanwhile.

**The cost.** If no holder has the value, the heir is not ready until that disk is read, as for any last copy.

**The tests.** `FormerHoldersWithKeptPools.*`.
