# Bug 887: with one copy, another owner's bad disk delayed a stop

**Found by** a check of the second fix of [703](703-a-power-cut-after-a-move.md), which caused it, and by the simulator.

**How it showed.** The stop took all of `--drain-timeout`, and its pins then gave `Retry`.

**Cause.** A last live copy was held on its disk, and the stop waited for it to move.

**Fix.** Only spare copies are held at a stop. So 703 stays open for the others.

**Test.** `poolkv-sim --disks` caught it with seeds 856000 and 856138. The check's stop now takes 0.6 s.
