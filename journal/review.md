# A review of the cores

## Found by reading

All three were in the end of a drain, which the simulator never reached: it killed a draining owner
at a random moment and never asked `has_left`.

| Bug | Fix |
|---|---|
| **A graceful stop lost values.** An owner left as soon as fewer than R machines were live. With R = 2, three owners and SIGTERM to two of them, both left at once with the only copies of the values that they shared, although the third could have taken them. | It now stays until each of its values has a live holder, or no owner is live. For that, every holder is told of a repair. |
| The repairer tried to replace only one of a value's departing holders. If the only free owner shared a machine with the other one, the value never moved. | It tries each in turn. |
| What an owner still kept was counted in bytes, so it could leave with empty values. | It counts blocks. |

A quarter of the simulator's seeds now end by draining all owners but one. Before the fixes, 3 of the
first 100 seeds failed with "a drain took the last copy". The third bug has no test: the oracle tells
values apart by their bytes.

## Looked for, and not found

The simulator's workers now also write and delete in batches and repeat keys, and a new fault fills a
master's queue so that it answers `Busy`. That found nothing in 2,000 seeds. It does reach the path:
an owner changed to take `Busy` for `Missing` failed 10 of 43 seeds.

## The second design of eviction, and streamed restores

Four fleets with 64 MiB pools (R = 1 to 3, up to 70% pinned, values from 2 KiB to a third of a pool) were
churned while streams were dropped half-way, and every byte was compared. No byte was wrong, and no pin was
lost. What turned up was about time and hits.

- **A quiet spell spoiled the retention plan.** Evidence faded by lifetimes, and after an idle hour the
  lifetime seemed to be 1,700 s where it was 10, so the error corrected itself only as slowly. In the
  policy's test, a loop that is fully hit after 30 s had no hit after 80 s. Evidence now also fades by how
  often new keys have filled the memory, and the idle hour makes no difference.
- **Two relays could wait for each other** for seconds: see [fan-out](fan-out.md).

These limits were found and left:

- The compactor needs a hole for each block that it moves. Where pins take 64% of a small pool and are larger
  than the holes between them, a put of 13% evicts every saved value and is still refused.
- Owners of very different sizes evict at different ages. With even writers on three large and three small
  pools, these shares were kept of each quarter of what the fleet could hold, newest first:

  | Pools in MiB | First | Second | Third | Fourth |
  |---|---|---|---|---|
  | 256 and 256 | 1 | 1 | 1 | 0.95 |
  | 256 and 64 | 1 | 1 | 0.89 | 0.51 |
  | 256 and 16 | 0.95 | 0.60 | 0.64 | 0.67 |

- A chain goes from its tail only if its save took less than `kTailHandicap`. The head of a slower one goes
  first, and the rest follows within the time that the save took.
