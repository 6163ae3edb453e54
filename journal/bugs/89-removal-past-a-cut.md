# Bug 89: a running master with a dead link was never done leaving

**Found by** a check of the fixes of bugs 79 and 80, with four and seven masters under random cuts.

**How it showed.** The link between two masters stayed down, and one of them was removed. `poolkv remove-master` said for ever that it "has replicas of" some shards.
The fleet served, and nothing was lost.

**The cause.** Its votes were gone, but only a group's leader dismisses a replica, and the tool waited for all the replicas of a master that runs.

**The fix.** Nothing depends on a replica once every group's leader has it on a quorum's disks that it has no vote, and the tool has never waited for those of a master
that is down. It now gives a running one 5 s more to be dismissed, and then goes on. No answer and no value rests on that time.

**The test.** `test_a_master_with_a_dead_link_can_be_removed_while_it_runs`, in test_partial_cuts.py.

**The cost.** Such a master keeps those replicas on its disk, as a dead one does. If it is added again, it catches up or is dismissed.

**Not chosen.** Letting a follower dismiss the replica. That deletes a log on the word of a master that may be out of date, only to tidy a disk that is about to be thrown away.
