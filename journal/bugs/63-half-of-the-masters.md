# Bug 63: half of the masters restart, and the fleet waits for an order

**Found by** the independent check.

No answer was wrong, and no value was lost.

**How it showed.** In a storm of faults on four masters, one lost its disk and a second restarted before the first had a successor. The other two ran
throughout. No group had a leader 75 s later, and the status asked for `poolkv recover --without`. The documents gave that case only for a majority of restarts.

**The cause.** A restarted replica [gets its floor](../../spec/consensus.md#coming-back) from a commit without it, or from every voter. Two of four commit nothing,
and the lost disk never answers. An empty disk used to stand in for it, until the fix of [bug 15](15-empty-disk-gives-up.md). The same goes for three of six.

**What was tried.** Every quorum of three has one of the two that never restarted, so their word alone seemed to do for a floor. It does not. A trial model in Spin had
four replicas, two restarts and elections only, and asked that no term have two leaders. The present rule held. The new one failed in two ways:

- **Just after a change of voters, with one old disk.** D has been added to A, B and C, and A does not know that this is committed. A wins a term with B's vote alone, which is a
  quorum of three. B comes back from a backup, takes its floor from C and D, who know nothing of that term, and votes in it again. That is within the promises, so
  a stop would have become a lost write. The two must therefore know that the change is [sealed](../../src/consensus/README.md#moves), and today only a leader knows that.
- **With two old disks.** A candidate still counts the votes that both have forgotten. That is within the promises for six voters, and four survive it today.
  A leader forgets a master's acknowledgements when it hears of a new run, but a candidate keeps its votes. With candidates that give up then, this error went, and the first stayed.

**A second attempt.** Three changes together: beats say that the voters are sealed, a candidate gives up at a new run, and answers say whether they come from a floor.
A second trial model had logs of three entries, three terms, two restarts, one old disk, and a change from three voters to four. It held, in 27 million states and 154 s. Without
the word that the voters are sealed, one term had two leaders again. The other two changes were not needed at that size, so the model says nothing for them.

**Where that stopped.** That model is too narrow to build on. The fleet of this bug goes straight on to a succession, with two disks sharing a vote, and the model has neither that, nor a second change
that begins while the answers are collected, nor the two present ways to a floor beside the new one. Six voters with two old disks are beyond it too. The next step would have been to add the rule, for four voters only,
to `succession.pml`. Nothing was built, since the stop loses nothing and the status gives the way on.

**The test.** `test_four_masters_resume_by_themselves_after_a_lost_disk_and_a_restart`, in tests/cluster/recovery/test_lost_disk_and_restart.py. It passes at 3b8f549.

## How it ended

No rule for four voters was needed. In [the roll call](../roll-call.md#the-four-rules) an empty disk answers for its master, as in [bug 97](97-a-lost-disk-and-a-restart.md), and the test passes.
