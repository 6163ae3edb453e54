# Bug 1444: in a busy shard with late mirrors, saves of old blocks were refused

**Found by** a tester of the masters.

**How it showed.** While six hosts saved in one shard, whose mirrors were 70 ms late, a save of 63 blocks that were there took 3 to 5 s. Up to 18 were refused.

**The cause.** A save counts on a value only once that is covered, and asks until it is. The leader answered for the key's stripe, which is one of 1,024, and other
keys' writes kept nearly all stripes uncovered all the time.

**The fix.** The leader answers for the key itself. Each open batch lists its keys, which are searched only if the batch has that stripe. A link thread knows only
the stripes, so it leaves a lookup that may be a save's to the writer if its stripe is uncovered.
To hold such a lookup until the open batches are covered would have delayed reads too, since a save's lookup looks like theirs.

**The cost.** 16 bytes for each write that the mirrors have yet to confirm. In a busy shard the writer answers more lookups, but each only once.

**The test.** `MirrorFeedsTest.WritesOfOtherKeysHoldUpNoSave`.
