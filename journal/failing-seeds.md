# Seeds that fail

| Commit | Flags of `poolkv-sim` | Failure |
|---|---|---|
| 834f6673 | `--disks --kept-pools`: 10 of 8,005 from 86100000 | "A drain took the last copy": 86100993 and 86102770. "A drain has not ended": 86100113, 86100701, 86105690 and five more. All are in the scene that drains all owners but one, and none is traced. 4,000 seeds had passed before e79664a5. 334c26b9 may be the fix: 3,000 from 86200000 pass after it. But later commits play these seeds differently. |
| 23c37166 | `--disks --kept-pools`: 91005686 and 91007000, of 10,000 from 91000000 | "A restart that was announced has moved" a key. In both, an owner disowned one copy after the restarts, and repaired it at once. Bits had been flipped on a disk earlier, which may be why, but that is not traced. Nothing was lost, and no drain failed. |
