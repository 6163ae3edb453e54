# Former holders: a value that moves stays on a disk

**The problem.** `Adopt` overwrote the old holder with one whose copy was only in memory, and the old one cleared its row. A record could not name both the durable copy and the new one.
So a power cut amid a drain lost values of any age: [pins](bugs/703-a-power-cut-after-a-move.md), 14 to 22 of 120, and [others](bugs/841-a-power-cut-after-a-drain.md), up to 73 of 160.
Three fixes had each covered one more kind of move, and left 703's last case and all of 841 open.

## Options

| Option | Outcome |
|---|---|
| Sync before `Adopt`, as 0.3 does for pins | A target without a sound disk must then refuse, so the leader had to reckon which copy is the last on a disk, from old news. A stop that must end overruled that. For all values, a drain of 2,000 beside one slow disk had not ended after 25 s, against 6.5 s. |
| Keep the old row for some time | No record names its owner, so no heir can claim it. |
| Name tiers in the record | Every write to a disk would be a command. |
| Former holders in the record | A record is 72 bytes and most of a master's memory, and few values move at a time. |
| **Former holders in a table beside the records** | One more command for a moved copy, and none for a put. A drain ends a sync later. [The rules](../spec/owners.md#former-holders) |

## Smaller choices

**The leader asks, again and again.** An owner could report by itself, but would have to remember that through restarts and epochs. The leader goes over 256 handovers in a step, ten steps a second.
With 48 shards that is 120,000 a second. A pool of 64 GB in blocks of 256 KiB is 250,000 values, or 5,200 in a shard, so if all of them waited at once a lap would take 2 s. That is reckoned, not measured.
Unpinned values cannot pile up so, since their repairs wait for the disk. If all owners drain, no move has a target, and no handover begins.

**A successor that cannot write.** In the first outline its place waited for good: a drain to an owner without a disk was still waiting after 15 s, where 0.3 took 0.5 s. Now it says so, and that releases an unpinned value.
The shard decides as it applies the word, so a pin that has come meanwhile stays. Such a pin's drain waits. The repairer moves it on when some owner can write it, or the drain would outlast the arrival of a sound disk.
It waits 5 s first, since such a move may evict. Without that wait a rolling reboot of nearly full disks evicted a value in one run of seven. That this was the cause is a guess: an heir says for a moment that it cannot write.

**A former holder's rows are no victims.** To drop one silently would break the promise, and to evict the whole value for it would let a leaving owner end what others hold. They are few: only what has moved in the last
seconds, and pins, whose room was taken before. An eviction by a holder, an overwrite and a clear release them.

**An upgrade.** Format 12 has no former holders, and the outline had deleted 0.3's way, so a drain before `upgrade finish` would have lost pins that 0.3 kept. To move no pins until then was rejected: with one copy they
could not be read during a rolling restart. So `PinsAhead` and `must_stay_on_disk` remain, for format 12 alone. One case differs from 0.3: a pin's last copy on a disk now stays there at a stop, if no target has a disk.

## What the outline had wrong

| Fault | Found by |
|---|---|
| A lookup's record does not show former holders. If `Retained` was lost with its epoch, the audit ended the row. | Reading |
| An `Evict` that crossed the move was answered with `Released`. | Reading |
| An heir that had become a former holder by its pool's copy was owed nothing, and gave up its unread disk. | Comparing the code with the model |
| Each new epoch walked the whole disk's table for former rows. | Reading |
| [An heir vouched for a torn row.](bugs/935-a-torn-row.md) The model had rows that were either whole or gone. | The simulator |

The first model had found that `Adopt` must never say "durable" itself, and that a former holder's "I have no row" must never vacate a holder's place. The second needs an orderly stop to do harm, which this model leaves
to [stops.pml](../spec/stops.pml). So its variant was not caught here, and a unit test has that rule.

## The model's searches

| Copies | Moves | Faults | States | |
|---|---|---|---|---|
| 1, 2 | 1 | 4, 2 | 6.0 million with the next row | CI's search. It took 2.4 minutes on a crowded machine, with its 13 variants. |
| 1, 2 | 2 | 1 | | |
| 2 | 1 | 4 | 58.5 million | No error, by hash compaction, in 14 minutes |
| 1 | 2 | 4 | 84.8 million | No error, but **unfinished** at 3.8 GB |
| 2 | 2 | 4 | 119 million | No error, but **unfinished**, by bit-state hashing, and before rows could tear |

To drop the count of faults, so that states would merge, did not make the search finite in 2.8 GB.
