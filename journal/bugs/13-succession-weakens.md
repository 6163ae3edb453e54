# Bug 13: a succession took the vote from a living predecessor first

**Found by** the review of 3b8f549's masters.

**How it showed.** One of three masters lost its disk just as another, healthy one was being replaced. Some groups were then
lost for good, although two hosts with every entry still ran.

**The cause.** Every succession demoted the predecessor before it promoted the successor, which left two voters for a moment.

**The fix.** The successor is promoted first, and the two disks share their name's one vote until the predecessor is demoted. That is Raft's joint
consensus. It needs no new format, since a list of voters with two of one name says it all. Elections, commits, the leader's lease and
the census count by that rule. A quorum read still takes a majority of the disks, which meets every quorum before, during and after.

**What failed first.** The first fix gave both disks a vote of their own if the leader had a link to the predecessor. While four
voted, the loss of the old host and the new ended the group, which it had not before. The simulator met that in about one seed of 2,000, as
"m0 has not caught up". For a while it was told to spare those hosts, and that is undone. A link was also only a guess at whether the predecessor lived.

Two findings from that attempt still hold:

- `succession.pml` showed that the demoted voter may have the longest log while the others do not yet know that its demotion is committed.
  It may not campaign and will not vote, so with the leader lost nobody was ever elected. A replica without a leader now
  applies a change that another says it has applied.
- The chaos test promoted a successor that had kept up a moment ago, and was gone. Only a master that is connected now counts as keeping up.

**Tests.** The first three in `tests/cluster/masters/test_changes_of_members.py`, `PlacementTest`, `MembersTest` and `succession.pml`. The sabotage
switches are `successor-first`, `one-vote-for-a-name` and `share-commits`. `predecessor-first` went with its rule.

**The cost.** None in speed. If a member restarts while a vote is shared, the group's leader steps down, since etcd's raft cannot then be made to forget what
that member had acknowledged. And for that moment the status counts the name as spent, so it may say that fewer masters can fail than really can.
