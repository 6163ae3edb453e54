# Bug 646: a reader left a live holder for one that it knew to be silent

**Found by** the simulator, with `--disks --zones --seed 21060042` at 77d5f522. After a zone's loss the p99 of reads went from 3.6 to 10.9 ms.

**The cause.** Sources were ranked by one measure of delay, which counts silence, but hedged by another, which did not. A holder that took over 2 ms was given up for the dead one, and asked again 8 ms later.

**The fix.** Both go by `delay_at`.

**The test** is `SilentSources.AGetIsInNoHurryToTurnToOne`.

**The cost.** If the first holder stalls and the second is wrongly suspected, a read waits up to 32 ms for the first.
