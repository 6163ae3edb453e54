# An independent check of mirrors and sealed links

**The question.** Do the promises hold on real processes under load, now that owners answer lookups and links are sealed? An independent check extended
the second check, which shares no code with `tests/faults`. Its workers record what they send and get while nodes fail, and each key's record is then judged.

**The answer.** There was no loss and no wrong answer in 64 runs of 40 scenarios. A block can still miss just after a failover, and two stalls are listed.

## What is promised, and the rule for it

| Promise | Where | Rule |
|---|---|---|
| No get, restore or `match` shows a value that was overwritten, deleted or cleared, and no `match` overstates | Guarantee 3, G52 | *order*, as before |
| A get, or an exact `match`, never takes a mirror's miss for a not-found | P23 | *order* |
| An acknowledged block misses on no healthy host, also in a restore or an inexact `match` | G52, P24 | *misses*, which is new |
| A fenced owner serves nothing | Guarantee 2 | *fenced* |
| A save survives R-1 machines, whatever mirrors do | Guarantee 1 | *endings*, *holders*, *copies* |
| Mirrors need no operator, begin at `upgrade finish`, and hold no call beyond its timeout | [The rules](../spec/mirrors.md) | *resumes*, *serves*, *alive*, *timeouts* |
| A changed chunk closes its link, and none of its bytes is served or left behind | S9 | *bytes*, *held*, *leaks* |

It does not judge the targets for speed, the share of restores that ask no master, replayed or reordered chunks, or loans' keys (S10).

## What it learned

- **Faults of one shard's present mirrors**, one or both: paused, killed, restarted with the pool, drained, fenced, and cut from the leader or from some readers, also one way
  or crosswise. Successors are struck too, which met a load in progress in 14 of 41 recorded cases. Meanwhile leaders are killed, paused, stranded or hand over, and namespaces are cleared.
- **Load.** One host saves a new chain, or two race to. Another reads it at once, and again after an overwrite and after its end. 4,000 old pins are read throughout.
- **Bad links** change a byte in up to 30% of the large packets between owners. That closed 1,940 links in two runs.
- ***misses*** excuses a call that was late, a block that was being evicted or replaced, a harmed reader, silent holders, and a lack of quorum. A node counts as harmed for 3 s after its fault.

## The runs

They had 15 to 45 s of faults each, on three or four cores of a machine whose load was 50 to 460. 60 had sealed links, and 24 aimed at mirrors. In all there were 1,399 faults,
13.9 million reads and 3.7 million acknowledged writes. By the metrics, mirrors called 1.7 million keys present and 1.2 million absent, and left 0.75 million to the leaders.

53 runs had no violation. The others had these:

| Rule | Times | What it was |
|---|---|---|
| *misses* | 10, in 7 runs | Each key had just been overwritten. [Bug 1100](bugs/1100-a-failover-hides-a-rewritten-block.md) gives that on demand. In one run the daemons were still 0.3's. For five, no leader had been struck just before, so its stall is only inferred. |
| *unnoticed* | 9, in 1 run | [Bug 1101](bugs/1101-a-restart-amid-pins.md) and [bug 1102](bugs/1102-a-late-key-spoils-its-batch.md), in a rolling restart |
| *timeouts* | 1 | An awaited `put_many` with a timeout of 20 ms took 1.05 s, at a load of about 440. The process's other threads ran. **The cause was not found**, and a second run of that scenario held. |
| *misses* | 13, in 4 runs | The new rule's own errors. It lacked two of the manual's excuses: the budget for views, and a restarted holder that has yet to take its copies back. That one now counts as silent until the fleet is healthy, for 10 s at most. Nobody else has checked that change. |

Eleven further reads, with timeouts of 2 s or more, ran out of time short of an acknowledged block. They were excused as late.

## Can it fail?

One run for each switch, on one shard:

| Without | Violations |
|---|---|
| `await-mirrors`, `mirror-checks-generation`, `list-only-settled` | *order*: 244, 62 and 18 |
| `await-first-mirror`, `miss-needs-whole-lineup` | *misses*: 5 and 3 |
| `mirror-needs-lease` | **Not caught.** Its two misses had bug 1100's shape. |
| `save-only-covered` | **Not caught** |

So for those two rules, and the switches that were not tried, the evidence is [the simulator's and the model's](checking-mirrors.md).

## After the last fixes

Six runs of 45 s at `d095f2dd` had keepers, drives and sealed links. `mirrors`, `garbled-links`, `churn`, `stops` and `shutdowns` held. `upgrade-mirrors` had one
miss in an inexact `match`, just after a rewrite. That looks like [bug 1100](bugs/1100-a-failover-hides-a-rewritten-block.md), and was not traced. A second seed of each was cut short, unjudged.
