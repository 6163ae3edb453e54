# Bug 145: a removed master was given votes again

**Found by** a check of the core, by reading, and shown by another.

**How it showed.** One of six masters was cut off from the root's leader. Another died just as `poolkv remove-master` ended. The first won some of its shards, and made the removed master a voter there, by the map that it still had.
That master was stopped, as the tool had allowed, and one more failure then stopped those shards although three of five masters ran. Values were lost where the failed masters' disks were gone.

**The cause.** A master took its map for current once its replica of the root had caught up, however long ago that was.

**The first fix.** A shard's leader gave a vote only while it had had, within about the last second, all that the root's leader has committed. It may still add a learner, on which nothing depends, and take a vote away, which leaves as many as the map asks for.

**What failed.** At first such a leader added no learner either. After a reset it then dismissed the masters that it had yet to take in, as two tests of resets showed.
And at first it promoted no successor. A check cut the root's leader off from two former hosts, which then led their shards without leases for as long as the cut lasted. A name that has a vote has not been removed,
so its successor may have that vote: `SuchALeaderStillPassesAVoteOnToASuccessor`. [Bug 151](151-former-hosts-cut-off-from-the-root.md) is what remains of that.

**That second could be stretched.** A master that wakes from a pause reads the root's old beats, and takes itself for in step. We showed it on real processes: it was handed a shard while the tool's last
order was delayed, gave the removed master its vote back, and that shard stopped though three of five masters ran. Once that order is through, the root's members change, and any peer shows the sleeper that it is out of date.

**The fix without a clock.** Each shard's log already has the root's version, in its roster, and `remove-master` waits until every shard has one from after its order. So a leader now compares that with the version
of its own map, which counts as none while a new map is due. By an older map it gives no name a vote, and takes none away. A vote that was given before the roster came is earlier in the log, so the tool sees it.
We had thought that this needed a new format. It needs none.

**The tests.** `test_a_master_that_sleeps_through_a_removal_gives_the_removed_one_no_vote`, and `PartialCutTest.ALeaderWithAnOutdatedPlacementNeitherGivesNorTakesAVote`, which takes the place of the test of the clock.
The sabotage switch is `doubt-old-placement`.

**The cost.** A leader whose map is out of date no longer finishes a move by dropping a spare voter.
