# Bug 1330: a former holder's heir disowns a value that its unread disk has

**Found by** seed 330007436 of `poolkv-sim --disks --kept-pools`, before any release had the fault.

**How it showed.** An owner crashes, and its values are repaired onto holders that have no durable row yet. Its heir takes the kept pool, and its disk is slow to open. The new holders lose power just then. A test lost 16 pins of 16, all of which were on the former holders' disks.

**The cause.** The heir claims its copy in memory, becomes a former holder by that claim, and drops the copy. When the shard gives it its place back, it finds no copy, and disowns the value. It knew not to report a missing row before its reclaim was over, but the disowning did not.

**The fix.** It disowns no such value until its reclaim is over. The shard goes on asking, so a row that is truly missing is disowned then.

**The cost.** While that disk hangs in its opening, a record that has been given back to the heir counts a copy that cannot be read.

**What is left,** by reading. The heir's claim takes its predecessor's place among the former holders, so nothing is owed to the predecessor. If the disk is then unusable for the whole run, the heir gives it up and reports the row missing. The value keeps its R holders, and lacks only the former holder's protection against their power cut. To keep that, a claim would have to say whether it is for a row.

**The tests.** `FormerHoldersWithKeptPools.*`.
