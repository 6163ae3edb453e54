# Bug 13: a succession took the vote from a living predecessor first

**How it showed.** One of three masters lost its disk just as another, healthy one was being replaced. Some groups were then
lost for good, although two hosts with every entry still ran.

**The cause.** Every succession demoted the predecessor before it promoted the successor, which left two voters for a moment.
That order is right only when both disks may be in one host.

**The fix.** A predecessor to which the leader has a link keeps its vote until the successor has one. Any other still goes
first. Whether it keeps up does not matter, since a master is often replaced for being slow.

`succession.pml` found two holes in the first version of this:

- With four voters, the demoted one may have the longest log while the others do not yet know that its demotion is committed.
  It may not campaign and will not vote, so with the leader lost nobody was ever elected. A replica without a leader now
  applies a change that another says it has applied.
- With two successions at once, the first successor's vote made a voter "spare", and the wrong predecessor went. That led to
  two voters again. Spare votes are now counted by name.

The chaos test found a third: a successor that had kept up a moment ago was promoted beside a predecessor that had just been put
back into its host. Only a master that is connected now counts as keeping up.

Joint consensus would need no guess from a link. It was not tried: leases, quorum reads, the census and the way in which a
leader forgets a follower all take one list of voters.

**Tests.** The first two in `tests/regressions/test_changes_of_members.py`, `PlacementTest` and `MembersTest`. The sabotage
switches are `successor-first` and `share-commits`.

**The cost.** None in speed. While four vote, a group does not survive the loss of both the old host and the new, which it did
before. The simulator met that in about one seed of 2,000, and now counts those two hosts as two failures. Joint consensus would close it.
