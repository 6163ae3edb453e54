# No setting drops a kept pool

## The problem

A setting reaches all owners at once, so it defeats replication. [Bug 901](bugs/901-a-smaller-pool.md) lost every pin to a `pool` that was 5% smaller. These were all the ways in which a kept pool could end:

| Reason | Before | Now |
|---|---|---|
| `--fresh`, `poolkv remove` | Dropped | The same: somebody has asked. |
| A bad table, failed memory, a keeper that has missed changes, missing parts | Dropped | The same: its bytes cannot be trusted. |
| A smaller `pool` | Dropped | It keeps its size. |
| A larger `pool` with too few slots | It kept its size. | The same, by the same code. |
| A larger `pool` whose table cannot be mapped | Dropped | The owner ends. |
| Another `name`, or another release's layout | Dropped | The owner ends. |
| Another `socket` or `keeper` | A new pool registered, so the masters gave the old one up. | The owner ends. |
| `masters` of another fleet | Taken for a new founding, and dropped | The owner ends. |

## A smaller pool

| Option | Verdict |
|---|---|
| Refuse to start, as for a smaller disk | Safe, but a slip of one letter stops the whole fleet. The way out is a start with the old size, a stop and another start. |
| Shrink in place | Blocks must move down, former workers may have views of the tail, and what does not fit must be evicted by commit. That is much code for a rare change. |
| Drain at the next restart | Owners that restart together would all wait for each other. |
| **Keep the size until the next stop** | The fleet serves on. A stop drains and frees the pool, so `systemctl stop` and `start` shrink it. |

Under Kubernetes a pool that outlasts its pod's request would be memory that the scheduler gives away. So the chart refuses a smaller `owners.pool` unless that upgrade drains.

## Settings that hide the pool

An owner cannot tell a keeper that it looks for in the wrong place from a boot. So before a new pool registers, its owner [looks for one that it has left behind](finding-a-left-pool.md).

Another fleet at the same addresses is a new founding, which owners must follow. Another fleet at other addresses is a mistake. A hash of `masters`, in the table's last words, tells the two apart.

A pool that 0.3 has left has no such hash, and [is guarded otherwise](bugs/975-976-settings-at-an-upgrade.md).
