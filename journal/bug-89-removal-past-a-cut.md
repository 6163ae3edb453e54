# Bug 89: a running master with a dead link is never done leaving (open)

**Found by** a tester of the fixes of bugs 79 and 80, with four and seven masters under random cuts.

**How it shows.** The link between two masters stays down, and one of them is removed. `poolkv remove-master` says for ever that it "has replicas of" some shards, and the status
says that its disk is from before a change of members. The fleet serves, and nothing is lost.

**Cause,** from reading the code. Its votes are gone, but only a group's leader dismisses a replica, and no group is lent for the sake of a master that is no longer a member.
The tool waits for the replicas of a master that runs.

**The way on.** That message comes only once the master has no vote left. Stop it, and give the command again.

**Why it is open.** There was no time to try a fix. A follower could dismiss the replica, but that deletes a log on the word of a master that may be out of date, and needs more care than we could give it.

**Test.** `test_a_master_with_a_dead_link_can_be_removed_while_it_runs`, in test_partial_cuts.py, is expected to fail.
