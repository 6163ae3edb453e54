# Bug 731: the simulator took an evicted value for one that a kept pool had

**Found by** `--disks --kept-pools --seed 31001179` at cef8f569.

**The cause** was in the oracle. An heir beside a hung disk needed room, and [handed a victim back](bug-534-reads-before-the-disk-is-read.md) to its predecessor. The disk had evicted that row before the crash, and the other holder had rebooted without a disk.
So no copy was left. The oracle took any record that names a run with a kept pool for proof that the pool has the value.

**The fix.** At a hand-back it looks at the disk itself. If that has the row, a loss still fails the run. No daemon changes.

**The test** is that seed, which passes at its commit with only this change.
