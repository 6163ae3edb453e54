# Bug 145: a removed master was given votes again

**Found by** a tester of the core, by reading, and shown by another.

**How it showed.** One of six masters was cut off from the root's leader. Another died just as `poolkv remove-master` ended. The first won some of its shards, and made the removed master a voter there, by the map that it still had.
That master was stopped, as the tool had allowed, and one more failure then stopped those shards although three of five masters ran. Values were lost where the failed masters' disks were gone.

**The cause.** A master took its map for current once its replica of the root had caught up, however long ago that was.

**The fix.** A shard's leader gives a vote only while it has had, within about the last second, all that the root's leader has committed. It may still add a learner, on which nothing depends, and take a vote away, which leaves as many as the map asks for.

**The test.** `PartialCutTest.ALeaderThatDoesNotHearTheRootGivesNoMasterAVote`.

**The cost.** While the root has no leader, no shard's newcomer gets its vote, unless it succeeds a voter.

**What failed.** At first such a leader added no learner either. After a reset it then dismissed the masters that it had yet to take in, as two tests of resets showed.
And at first it promoted no successor. A tester cut the root's leader off from two former hosts, which then led their shards without leases for as long as the cut lasted. A name that has a vote has not been removed,
so its successor may have that vote: `SuchALeaderStillPassesAVoteOnToASuccessor`. [Bug 151](bug-151-former-hosts-cut-off-from-the-root.md) is what remains of that.

**Not chosen.** Keeping the map's version in each shard's log would need no clock, but changes the disk's format and every change of members. As it is, the cut, the whole removal, an election and the catching up would all have to fit into that second, which a starved master or a link that lags stretches.
