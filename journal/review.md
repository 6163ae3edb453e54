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
