# Bug 1100: a failover hides a block that was just written again

**Found by** [the check of the mirrors](../check-of-mirrors.md). It costs a recomputation and never a wrong answer: a get and an exact `match` wait, and find the block.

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

**The options.**

| Option | Verdict |
|---|---|
| Inexact reads wait for the doubt to end. | A restore would wait a second for what it could compute. |
| A mirror keeps what it has listed, and vouches for it to the new leader. | It needs no commit. But voters still abstain, a mirror that reloads has forgotten, and a fetch into the pool stops at the leader's word. |
| The write waits for the next `Settle`. | That is one index for all keys, so each lazy revocation or silent owner would hold up every overwrite. |
| **The write waits for a `SettleKey` of its own, and for one mirror to confirm its listing.** | A rewritten key is then as good as a new one, to leaders, voters and mirrors. |

**What it costs.** A second commit for a put whose key still has a tombstone. A new key, a delete and an eviction cost nothing more. It begins with format 13.
A snapshot does not record a `SettleKey`, so a replica that restores one doubts such keys until the next `Settle`.

**What stays.** If a leader has failed, neither mirror answers, and the voters have yet to hear of a key's last commit, a restore stops there until the election. That is the last row above. It holds for new keys too.

**The simulator** does not judge a read that stops at an unsettled key. So its oracle now requires that a current value has no tombstone when it is acknowledged.

**The tests** are `test_a_failover_hides_no_block_that_was_saved_again`, `MirrorFeedsTest.NoFailoverHidesARewrittenValue`, and rules 28 and 29 of [the model](../../spec/mirrors.pml).
