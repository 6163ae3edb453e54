# The independent check of release 0.4

**The question.** Do the promises hold on real processes under load, before and after the last fixes? The check was run by one who wrote none of the product's code.
Its promises and rules are those of [the check of 0.4](check-of-0.4.md#the-promises) and [that of runs](check-of-runs.md). [check-of-runs.patch](check-of-runs.patch) has every change to it.

**The answer.** No run gave a wrong answer. One new scenario showed that a draft of the fix of bug 1263 still lost copies, which was mended before it was merged. No other loss was found beyond the known ones.

## The runs

Each had a fresh seed and 12 to 50 s of faults, on two or three cores of a machine whose load was 55 to 220. Most scenarios ran once on a build, so a rare fault could well have been missed.

| Build | Runs | Scenarios | With a violation |
|---|---|---|---|
| c12947f2 | 96 | All 76. In 56 runs the owner also logged why a restore stopped. | 12 |
| 4e3112d9, with the first fixes of 1040, 1263 and 1330 | 80 | 75 of 78: all but `overload`, `big-tables` and `dead-cards` | 2 |
| The code of 3c468556, with the last fixes of 1263 and 1330 | 37 | 33: those three, `drains`, and every one with drives or an upgrade | 1 |

`shutdowns`, `blackouts`, `bad-drives`, `drains` and `upgrade-to-everything` ran `--with keepers drives credentials`. On c12947f2, 22 of their 25 runs held. On the two later builds, all 19 did.

## Every violation

| Rule | Runs | Cause, and evidence |
|---|---|---|
| *misses* | 8, with `shutdowns` 7101029 | **The check.** It interrupts 4.5% of its own calls, and still held them to their 2 s. Once that was recorded, all six such misses in any run were interrupted calls. In four earlier ones the owner's log shows no refusal. None came after the rule was mended. |
| *timeouts* | `upgrade` 7101005 and 7201005, `upgrade-to-everything` 7101049 | **The client of 0.3**, by a few seconds at most. Wherever that was recorded, the call was queued, in a worker of 0.3 that had yet to import asyncio. The rule is unchanged. |
| *resumes*, *unaided* | `bad-drives` 7101003 | **The check.** It put an old copy over one drive, and damaged another. The four values that stayed short were unpinned, and had a copy on each. The manual says that they stay awaited. The old copy was also older than a restart of all masters. |
| *fenced* | `fence` 7101084 | **The check.** By the order of the worker's calls, the read went through its second client, at another owner. |
| *endings* | `drives-r1` 7201024 | **The check, not mended.** It killed an owner with one copy, no keeper and a write limit of 1 MiB/s. The 29 lost values were unpinned, at most 3.1 s old, and put on that machine. |
| *unaided* | `missing-drives-r1` 7301007 | **The product, as [the manual](../docs/operating/disasters.md#after-a-power-cut) now says** (bug 1241): a drive that has missed a run waits for `poolkv reclaim-disks`. Nothing was lost. The rule is unchanged. |

The two untraced misses of the last check look just like the first row's. A starved leader was the wrong guess: stopping daemons for up to 90 ms gave no miss.

Three rules were mended, and another reader has checked each. *misses* leaves out interrupted calls, and *fenced* reads through another owner. In `bad-drives`, the operator gives up an overwritten drive after 40 s, which must end only values with a bad copy.
That reader noted that a bad copy counts there even if it was repaired since.

## Two new scenarios

| Scenario | c12947f2 | A draft of the fix | As merged |
|---|---|---|---|
| `moving-copies`: a drive hangs, and the power fails amid the move ([1263](bugs/1263-one-row-while-a-value-moves.md)) | 18 of 800 copies lost | Holds | Holds |
| The same: a drive fails, and the sound one opens late | 379 lost | **112 lost** | Holds |
| `hidden-keepers`: owners restart in containers during an upgrade ([1040](bugs/1040-a-hidden-keeper.md)) | 17 values lost, with a pin | Holds | Holds |

With the draft, an heir claimed the failed drive's rows unread, and disowned them at the first lookup. A run without a read in those seconds had held.
Three runs of `moving-copies` failed by its own error: under a write limit, some values had never been written. It now has no limit. Nobody else has checked the two scenarios.

## Can it fail?

| Daemons that were changed on purpose | Scenario | Caught by |
|---|---|---|
| A run of puts forgets `if_absent` | 10 s without faults | *if-absent*: 4 |
| An owner confirms a run of revocations, but skips its last | 15 s without faults | *order*: 70 |
| A lost drive is neither emptied nor counted as short | `mendings`, twice | **Not caught.** Its workers probably save the missing blocks again. |
| The same | `moving-copies` | *resumes*: 455 keys unreadable |

The last check's two uncaught switches were poor choices, by reading. Without `empty-lost-drives` the fleet still says that it is short, which breaks no promise. Without `end-runs-first` a run leaves later in the same turn, so only a cut in that instant could show it.

## What is not covered

Bugs 1330 and 1290, and the last fix of 1263, have no scenario here: their evidence is their own tests. What [the last check](check-of-runs.md#what-is-not-covered) leaves out is left out here too.
