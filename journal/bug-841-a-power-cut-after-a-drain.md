# Bug 841: a power cut just after a drain loses old unpinned values

**Found by** a tester of power cuts. Release 0.2 has it too.

**How it shows.** With R = 1 and sound disks, three cuts just after `poolkv drain` lost 73, 0 and 5 of 160 values. A cut 2 s later lost none, and nor did three tries with R = 2.

**The cause.** That of [703](bug-703-a-power-cut-after-a-move.md): only pins are synced before `Adopt` commits, which ends the old holder's row.

**Still open,** as `test_old_values_outlast_a_power_cut_amid_a_drain` shows. `ArrivingPins` could take all of a drain's values, but the choice of targets would have to follow, or
[810](bug-810-pins-wait-for-a-bad-disk.md) would return for whole disks. That has not been tried, for lack of time.
