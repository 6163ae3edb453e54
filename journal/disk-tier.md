# A disk behind the pool

**The problem.** At the target's rate a block lives in memory for about a minute. In the model, a disk of eight pools takes the agents' hits from 58% to 95%, and the conversations' from 17% to 38%.
An earlier tier, in 27b9de7, had that gain, and gave wrong answers in three ways. This one keeps its allocator, its windows and its lots. [The folder's notes](../src/owner/core/disk/README.md) have the rules.

A choice below that has no figure was argued, and its alternatives were not built.

## Whether a copy on disk has a grant

| | |
|---|---|
| A `Copy` without room | Slots are sized for the pool, and each is in every worker's lease table, whose layout is frozen. |
| A table of its own, with no grants and no audit (27b9de7) | It was right while an audit looked up every copy. Now a leader sends sums of all records that name the owner. Without the disk's copies every sum would differ, and the whole pool would be looked up at each failover. Every hint of a block on disk would be declined, too. |
| **A table of its own, with the record and the grant** | Chosen. One audit serves both tiers, and clears the rows of values whose end was missed. In the unit test, a failover with 256 copies and one missed delete costs one lookup. |

## How bytes leave the disk

Sending straight from the file would save a copy. But nobody would then have checked the hash, and a reader has only the CRC, which is what gave two of the wrong answers.
So every byte is loaded into an ordinary copy in the pool. Pulls, loans, hints, leases and fences then needed no new rule.

A reader leaves a holder that brings nothing for 25 ms, and asks the other, which reads the same bytes from its own disk. So hosts take turns in the line of loads.
We guessed that this would do. But on busy cores up to 19% of a direct restore was still loaded twice. A holder now says that it is loading, and then gets 200 ms. Fetches into the pool still wait only as long as before.

## Whether a save reads the disk

It could answer from the table. But a save would then succeed on copies that nobody has read for an hour, and the promise is that each holder has read its own during the call.
So `Verify` loads the block, and a save that finds its key on disk does wait for that. A put of new bytes never does. It is a load and not a mere check, so that the conversation's next save finds the block in memory.

## One copy in memory, or two

27b9de7 kept a written value in memory on one holder only, and by its figures that took the agents' share of hits from disk from 31% to 10%, with the same hits in all.
It relied on the leader's choice of source. A direct restore now chooses holders by its links and their backlogs, so half of the hits from memory would go to a disk. Both holders keep it.

## Pins

Letting pins leave memory would give them eight times the room, and let two bad disks lose what cannot be computed again. They stay, so the masters' counts of pinned room did not change.

## A disk that hangs

| | |
|---|---|
| Wait for it | A save of a key that is on it could neither verify nor replace the value, and would be refused for as long. |
| Disown all its copies | A pause of a few seconds would start the repair of eight pools. If a whole fleet's volumes paused, it would lose everything. |
| **Disown those that are asked for** | Chosen. It costs only values that would have been misses meanwhile. |

## What the tests on real files found

A bad copy on disk was reported as one in memory is. So the owner ceased to trust its memory, and every view was verified from then on.
And if that value was still in the pool, nothing wrote it again. It was later evicted from all holders, though the other disk was sound: 2 of 160 values. It is now written as a repaired copy is.

## A wrong guess: that quotas needed only the same order on disk

The root counts all of a namespace's bytes. One that had filled the disks' spare room was far over its quota, so every pool dropped its values first, and under a write limit its newest were evicted while its oldest stayed.
A pool now scales the count by the share that it has in memory.

One seed of 350 then had a flood evict a protected value, and the disk's order was blamed. But 304 KiB were pinned under a quota of 24, in a fleet that only estimates its usage. That is a known issue without a disk too.
