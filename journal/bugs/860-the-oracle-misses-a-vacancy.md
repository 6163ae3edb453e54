# Bug 860: the simulator blamed a restart for the repair of a vacancy

**Found by** `--disks --kept-pools` at 01083c68: seed 33, and 10 of the 2,000 from 32000000. "A restart that was announced has moved" a value.

**The wrong guess** was [bug 707](707-evictions-told-as-bad-copies.md): a sound disk that had not caught up. But in all eleven, the owner that gave its copy up had started with an unusable disk, which it does not open again in that run.
Each repair filled that vacancy, and none took the place of the owner that restarted.

**The cause** was in the oracle. It is meant to allow [one repair for each such vacancy](K2-one-failing-disk.md), and looked for `kVacancy` in `Effect::dismissed`. That field is zero for a vacancy, so the rule had never applied.

**The fix.** It reads the place from the `Adopt` itself. The repair of any other owner's vacancy still fails the run. No daemon changes.

**The test** is those seeds, which fail at 38bb60c6, and pass with this change.
