# Bug K60: a rotten copy stayed on a disk

**How it showed.** A check ran fresh seeds of the simulator. With `--seed 910004180 --disks --quotas --kept-pools`, at 77d5f522, a copy was still bad 40 s after healing.

**The cause.** Each check counted as 256 KiB, so small blocks were read at a fraction of the scrub's rate: a lap over 156 took 49 s. The guess that loads had starved the scrub was wrong for that seed. But they could, for as long as any stood in line.

**The fix, and its cost.** A check counts as 64 KiB, which is up to 512 small reads a second at the default rate. While loads wait, the scrub goes on with at most 20.

**Tests.** `TheScrubReadsSmallBlocksAtHalfItsRateOrMore`, `TheScrubGoesOnWhileLoadsStandInLine`.
