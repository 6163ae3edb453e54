# Seeds that have failed, and are not traced

| Commit | Flags of `poolkv-sim` | Failure |
|---|---|---|
| 77d5f522 | `--disks --zones --seed 21060042` | The p99 of reads grows 3.1 times. |
