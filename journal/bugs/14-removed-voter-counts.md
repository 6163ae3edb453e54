# Bug 14: a voter that had been removed still counted after a power loss

**Found by** the review of 3b8f549 that tried it under load.

**How it showed.** Long after a dead master's groups had moved on, a power loss with one lost disk left them lost: the logs
still named four voters, two of them gone. Chaos seed 7770901 met this too.

**The cause.** That an entry is committed reaches a disk only with a later entry, and an idle group has none. The same held
for any last change of voters, also for a promotion. And the status went by what the leader had applied, which for a moment
no other master knows.

**The fix.** Every voter leaves as a learner, so it keeps its log until the others have its demotion on disk. The leader
follows each change of voters with an empty entry. Until that is committed it reports the former voters beside the new
ones, and counts as sound only those that are among both. So neither the spare masters nor `remove-master` run ahead of the disks.

**Tests.** `test_a_dead_master_whose_groups_have_moved_on_is_no_lost_disk_after_a_power_loss`, and the first four of
`MembersTest`. The sabotage switches are `leave-as-learner` and `seal-changes`.

**The cost.** A move takes one more change of members, and one empty entry for each change of voters.

**The chaos test** also failed now and then for a reason of its own: it gave the groups 30 s to go back to a first voter that
was held down for 80. They still have 30 s to be in place, current and led, and only then the longest hold-down to change leaders.
