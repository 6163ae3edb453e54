# Seeds that fail

| Commit | Flags of `poolkv-sim` | Failure |
|---|---|---|
| 01083c68 | `--disks --kept-pools --seed 33`, and 10 of the 2,000 from 32000000, such as 32000050 | "A restart that was announced has moved" a value. In each, an eviction had just vacated a copy, 4 to 12 s after the healing, as in [bug 707](bug-707-evictions-told-as-bad-copies.md). Nothing is lost. Why that owner's disk had not caught up by then is not traced. |
