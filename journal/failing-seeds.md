# Seeds that have failed, and are not traced

| Commit | Flags of `poolkv-sim` | Failure |
|---|---|---|
| e9a8a97a | `--disks --zones --seed 21060063` | The p99 of reads grows too much. It passes at daa44ccb, with other faults. Values that used to be evicted may now wait for a paused holder. |
