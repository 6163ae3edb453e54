# What comes back from a disk

**The problem.** The disk tier of [27b9de7](unreleased-work.md) gave three wrong answers, each on real processes and each with a clean control.

| It gave | Because | Now, in `test_old_values.py` |
|---|---|---|
| A deleted or overwritten value, when all nodes restarted and the masters were on backups | The rows of ended values stayed, and the owner forgot what it had seen | The first three tests |
| The previous version, after one lost write | Only a CRC tied a row to its pages, and all values that end in their own CRC have the same one | The last, with R = 2 |
| Another key's bytes, after `kill -9` | The same | The last, with R = 1. It makes the state that such a kill left, and does not race for it. |

A seeded hash ends the last two. This entry is about the first, and about stopping. [The rules](../spec/owners.md#disks) are beside their model.
The options below were weighed on paper, and only the chosen ones were built.

## One heir for both tiers

A disk has its pool's id, and a new pool takes the id of its disk. So the masters' rules for [heirs](heirs.md) hold unchanged, whichever of the two has survived.
A value that is in both is claimed twice. That costs an eighth more claims at the usual sizes, and spares all cases in which one tier is ready before the other.

A kept pool's copies are read before they are claimed. At 3 GB/s a disk of 4 TB would take 22 minutes, and repairs begin after one. So only pins are read first.
Every load checks the hash anyway, a save loads what it counts on, and the scrub finds the rest.

## Whether the masters can have gone back

A power cut takes a disk's last second: the clearing of a row, and the commit that would have made its owner object to a backup.

| Option | Why not |
|---|---|
| Sync before each revocation is confirmed | Every overwrite and eviction would wait for the slowest disk. |
| Never reclaim a disk that was not closed | Each crash of one machine would cost its whole disk, and a power cut every pin. |
| Always ask the operator | At 600 hosts that is daily. |
| The root commits each roll call | A shard can hold one without the root, and its new leader may be the one voter that has not restarted. |
| **The label lists the masters' runs** | Chosen. No group holds a roll call while most of its voters keep running. It needs eight bytes in the answer to a check-in, and no state at the masters. |

It errs on the safe side: an owner that was down through a rolling restart of most masters waits too. That ends by itself once its values have been repaired from their other copies.

The order holds for the heirs that have registered, and ends with their incarnations. One that lasted could itself come back with a backup (`disk.pml`, `BREAK=11`).

## Stopping

| Option | Why not |
|---|---|
| Drain, as without a disk | A fleet that stops heaps its values on the last machines, which evict them. |
| Write out and go, as 27b9de7 did | A machine that goes for good sends the same signal. Two of those within a minute would take pins that a drain saves. |
| A signal of its own | Neither systemd nor Kubernetes knows whether a machine will return. |
| **Drain the pins, and write out the rest** | Chosen. To the masters it is a drain that skips what is not pinned, followed by the wait of an announced restart. |

`bench/python/all_killed.py --owners 8 --pool-mib 48 --disk-mib 384` offers the disks 95% of their size in blocks of 64 KiB, with R = 2. It stops each owner in turn and then the masters, starts them all, and checks every byte.
On three cores of a busy machine:

| `--pinned`, of the pools | Pins read again | Other values read again, of about 22,500 |
|---|---|---|
| None | | 100, 100, 100% |
| 10% | All 512, in each run | 95.9, 97.2, 95.8% |

That loss is the price of draining pins: we take it that each move evicts a value from a full disk, and most pins move several times.
With 30% pinned, the sixth and the seventh owner each stay for their whole `--drain-timeout`, since the last two pools cannot hold all those pins. Then they go, and all 875 pins came back, in one run. Owners that are stopped together move hardly any.

## What needed care

- **A disk that is slow to open.** Workers cannot wait for it for ever, but a run that registers without its pool's id ends the wait for its last copies. So it registers with the id that the root has, and finds out later.
- **The doubt must outlast restarts.** A run that wrote the masters' new runs into the label, or closed it, would have cleared its successor (`BREAK=8`, `9`).
- **An old copy of a disk may say that it was closed.** That counts only if the root's last incarnation closed it (`BREAK=7`).
- **A hung disk would have kept its owner from ever being ready**, and so stopped a rolling restart. No timer ends that wait. It ends when every shard has had all its copies, since no record names a predecessor then.

## What nothing can mend

A disk that was closed is an owner that has been paused since. If the masters are restored to a time at which it was down, and all who know better are gone, its values count again.
That is [a backup whose witnesses are all gone](roll-call.md#a-backup-whose-witnesses-are-all-gone). So is `poolkv reclaim-disks` on masters that were restored.
