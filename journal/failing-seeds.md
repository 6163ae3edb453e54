# Seeds that fail

| Commit | Flags of `poolkv-sim` | Failure |
|---|---|---|
| 23c37166 | `--disks --kept-pools`: 91005686 and 91007000, of 10,000 from 91000000 | "A restart that was announced has moved" a key. In both, an owner disowned one copy after the restarts, and repaired it at once. Bits had been flipped on a disk earlier, which may be why, but that is not traced. Nothing was lost, and no drain failed. |
| 804129f5 | `--zones --upgrade`: 121000011, of 40 from 121000000 | After a zone was stopped, the p99 of reads went from 3.9 to 12.1 ms, where three times is allowed. Not traced. It was built with `-O2 -flto -march=native`. No answer was wrong, and 200 seeds of the other pairs with `--zones` passed. |
| 20c0ef69 | `--disks --kept-pools`: 133002516, of 3,025 from 133000000 | "Long after healing, o2 is not ready", 40 s after the first faults ended. Not traced. The oracle saw no loss and no wrong answer. |
