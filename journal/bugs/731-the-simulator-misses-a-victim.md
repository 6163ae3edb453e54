# Bug 731: the simulator took an evicted value for one that a kept pool had

**Found by** `--disks --kept-pools --seed 31001179` at cef8f569.

**The cause** was in the oracle. An heir beside a hung disk needed room, and [handed a victim back](534-reads-before-the-disk-is-read.md) to its predecessor. The disk had evicted that row before the crash, and the other holder had rebooted without a disk.
So no copy was left. The oracle took any record that names a run with a kept pool for proof that the pool has the value.

**The fix.** It notes which rows a disk has when a run ends. If the victim was among them, a loss still fails the run. The excuse ends when the record ceases to name that predecessor.
At first it looked at the disk at the hand-back, which would have excused an heir that had wrongly cleared the row, and the excuse never ended. No daemon changes.

**The test** is that seed, which passes at its commit with only this change.
