# An independent check of runs, drives and cards

**The question.** Do the promises hold on real processes under load, now that blocks are committed in runs, records are packed, and an owner has several drives and cards?
One who wrote none of that code extended the second check, which shares no code with `tests/faults`. Its workers record what they send and get while nodes fail, and each key's record is then judged.
[check-of-runs.patch](check-of-runs.patch) has the changes to it, and its script `again` repeats a short set on fresh seeds.

**The answer.** There was no wrong answer, and no loss beyond what a scenario allows, in 31 runs. One piece of advice was dangerous, a returning drive can need an order that the manual does not mention, and two restores stopped short for a reason that was not found.

## What is promised, and the rule for it

| Promise | Where | Rule, and scenario |
|---|---|---|
| Each block of a run keeps its own fate: exact bytes, a linearizable key, and no refused write takes effect | Guarantees 2, 3 and 5 | *bytes*, *order*, *refused*, *if-absent*; everywhere |
| Each block's eviction is told, and none takes a block that has been pinned since | [Guarantees](../docs/guarantees.md) | *events*, *endings*, and *pins*, which is new |
| An acknowledged block is found at once on another host | G52, P24 | *order*; *misses*, only while there is no fault but dead cards |
| Records outlast failovers, snapshots and repairs | Guarantees 1 and 6 | *order*, *copies*; `runs`, `big-tables` |
| Paths and order of drives mean nothing, and one machine's drives may hang, fail, or be emptied, replaced or old | [Several drives](../docs/operating/disk.md#several-drives) | *endings*, *resumes*; `single-kept-drives`, `drives-in-turn` |
| Last copies on a missing drive stay awaited, and come back with it | The same | *endings*; `missing-drives`, `parted-drives` |
| After a drive's death, `poolkv wait` returns only when another machine may go | The same | *endings*; `mendings` |
| No drive takes a pin that a pool has, also when last copies are given up | The same | *endings*; `bad-single-drives`, `lost-drives` |
| A dead card costs no call and no repair, is named, and is used again | O19 | *unnoticed*, *misses*, and *cards*, which is new; `dead-cards` |
| A fleet of 0.3 upgrades under load, and can go back until the finish | [Upgrades](../docs/operating/upgrades.md) | All; `upgrade` |

Every worker saves chains of 3 to 135 tagged blocks. Some saves race, time out midway, have holes or name a key twice. Single blocks are then overwritten, deleted and pinned, and two hosts read the chain at once.
In the scenario `runs`, the owners' metrics counted thousands of puts and evictions that went in runs.

## The runs

They had 10 to 60 s of faults each and sealed links, on three cores of a machine whose load was 100 to 345. In all there were 537 faults, 5.9 million reads and 1.2 million acknowledged writes.
No seed was repeated. Most scenarios ran once or twice, so a rare fault could well have been missed.

| Build | Every promise held | Violated |
|---|---|---|
| Drives and cards, before owners sent runs | `dead-cards`, `missing-drives`, `mendings` | `single-kept-drives` 5670260: *misses* |
| All three, merged a little before 4a4341cb | `runs`, `big-tables`, `upgrade`\*, `churn`\*, `everything`\*, `missing-drives-blackouts`, `drives-in-turn`, `parted-drives`, `parted-drives-r1` | `bad-single-drives` 5675067: *resumes* |
| 4a4341cb | `runs`, `cards`, `dead-cards`, `storm`, `shutdowns`†, `single-kept-drives`, `mendings`, `lost-drives`, `lost-drives-by-the-status` | |
| dc88aaa2 | `runs`\*, `churn`, `everything`\*, `upgrade`\*, `bad-single-drives`, `parted-drives` | `missing-drives-r1` 5689220: *unaided*; `upgrade` 5685382: *timeouts* |

\* With several drives and cards. † With several drives.

## The findings

- **[Bug 1240](bugs/1240-advice-for-a-missing-drive.md), fixed.** With a drive gone on each of three owners, the status advised `poolkv remove --force` for all three, and left out the drain.
  That ends every value that lies on two of them, unless repair is quicker. In the one try it was quicker for every pin, so the loss is argued and not shown.
- **Bug 1241, which was in the words: a closed drive that has missed a run asks for `poolkv reclaim-disks`.** All owners and masters were stopped in good order. The owners ran once without a drive each, and then with it again.
  They logged that it "was not closed", and waited for the order, which brought every value back. The guarantees ask for that only of disks that were not closed.
  By our reading, `KeptDisk::was_closed_by_last_run` vouches only for a drive that the very last run has closed. That is the safe choice, and what G30 promises: a run that did without a drive has cleared no row on it.
  The other drives' labels might vouch for it, but `disk.pml` has one drive and cannot show that. So the manual and the log were corrected, and `OneThatMissedARunWaitsForTheOrder` holds the rule.
- **One call outlasted its timeout** by 1.08 s, two seconds after its worker's start. Its client and its owner were both 0.3's, whose first queued call is known to be that slow on few cores. That this was the cause is inferred.
- **The violation of *resumes* was the new scenario's error.** It expected a fleet to heal by itself after drives with last copies had been emptied. The manual says that they stay awaited.
  Its operator now drains such an owner and removes it by force, and still no pin may be lost. **Nobody else has checked that change.**
- **Two misses, not traced.** Before any fault, a `restore_into` with 2 s to spare stopped after 15 and 22 ms at an acknowledged small block. Another read had just got it, slowly, and no write or told eviction concerned it.
  One was in the first row above, and one in the second sabotaged run below. [The next check](check-of-release-0.4.md#every-violation) traced such misses to its own interrupts.

No old rule or limit was changed. `bad-single-drives` and `lost-drives` excuse unpinned losses, as `bad-drives` does, and `missing-drives-blackouts` has the excuses of `blackouts`.

## Can it fail?

One short run for each switch:

| Without | Scenario | Violations |
|---|---|---|
| `await-every-drive` | `missing-drives` | *endings*: 110 |
| `empty-lost-drives` | `mendings` | **Not caught.** `poolkv wait` took 59 s instead, which the limit allows. |
| `end-runs-first` | `runs` | **Not caught** |

So no sabotage shows that it would catch a fault that only runs have. For those, the evidence is the simulator's and the model's. *pins* was tried only on a record that was made up.

## What is not covered

- Cards are addresses on loopback, cut by a filter. So binding to a device, a lost carrier, ARP and routers are left to `test_cards.py`.
- Tables had some ten thousand keys, and not millions. There were five owners or so, and so no crowded master, whose pacing differs.
- Another owner's or fleet's drive, a drive that is mounted over its stand-in, and a hang in the kernel: a drive hangs by a stop of its child.
- Misses amid faults are only counted: up to five in a run. Three copies, awaited calls, and all that [the last check](check-of-0.4.md#the-promises) leaves out.
