# Seeds that have failed, and are not traced

| Commit | Flags of `poolkv-sim` | Failure |
|---|---|---|
| 7ae8dece | `--overload --seed 888048`, and 888060 | An overload costs an owner a lease, like bug 43. They were found among 80 seeds, so CI gives this mode no fresh ones. |
