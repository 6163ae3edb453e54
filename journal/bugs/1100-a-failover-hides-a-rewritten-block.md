# Bug 1100: a failover hides a block that was just written again

**Open.** Found by [the check of the mirrors](../check-of-mirrors.md). It costs a recomputation and never a wrong answer: a get and an exact `match` wait, and find the block.

**How it shows.** A key's value ends, a new one is acknowledged, and the shard's leader fails or stalls at once. A restore or an inexact `match` on a healthy host then stops at that block.
These are the seconds after the leader was paused in which it did, in three runs each, with one other owner paused too:

| | A new key | One that had a value just before |
|---|---|---|
| 0.3 | 0.07 to 0.40 | 0.07 to 1.50 |
| With mirrors | never | 0.38 to 1.49 |
| With both mirrors paused in that owner's place, watched for 0.25 s | from 0.10 | from 0.09 |

**The cause.** Only the leader knows that a key has settled, until it logs that. So its successor doubts the key until every earlier lease is accounted for, withholds it from
the mirrors, and tells inexact readers that it is being replaced. And if a leader is silent for 50 ms and no mirror decides, voters abstain on that key, or on any whose commit
they have yet to hear of. The reader then gives up, since it could compute the block.

**What a fix would take.** To log a key's settling before its write is answered, which is a second commit for every overwrite. Or inexact reads that wait for an election.

**The test** is `test_a_failover_hides_no_block_that_was_saved_again`.
