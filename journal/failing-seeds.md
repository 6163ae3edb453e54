# Seeds that have failed, and are not traced

| Commit | Flags of `poolkv-sim` | Failure |
|---|---|---|
| 99a9627d | `--disks --kept-pools --seed 930000180` | After a second founding, every group stays stopped. It was the only failure among 1,000 seeds from 930000000. |
| e9a8a97a | `--disks --zones --seed 21060063` | The p99 of reads grows too much. It passes at daa44ccb, with other faults. Values that used to be evicted may now wait for a paused holder. |
