# Bug N19: a disk that was smaller than its pool bounded what its owner held

**Found by** a review of changed tests. One that had kept 48 values beside a small disk had come to accept 12.

**Cause.** Each copy is charged its room on the disk, so that a stop can write all without a master. A small disk's evictions so ended values that the pool, and the other holder, had room for.

**Options.** Nothing keeps both that promise and the 48 values, since the disk cannot hold them.

| | |
|---|---|
| Refuse such a disk | It breaks settings that work, and a drive's loss makes any disk small. |
| Leave a vacancy for each victim | Repair would bring it back at once, for ever. |
| **Let the charge rise to the pool's size** | Chosen, as in 0.3. |

**Fix.** Such a disk keeps the pins and the newest values. An older one that is in memory gives up only its row. Pins are still refused beyond the disk, and unpinned puts no longer are.

At first a value counted as new whenever its shard asked whether it was synced. Such values displaced each other before any sync, so an heir never got ready. One of 600 seeds of the simulator showed that, and `KeepsNoFormerHolderWaiting` holds it.

**Cost.** If such an owner holds more than its disk can, its stop needs the masters. It leaves the rest to the other holders' disks, or else evicts it.

**Tests.** `test_a_small_disk_evicts_nothing_that_a_large_one_has`, as in 0.3; `ADiskSmallerThanItsPool.EvictsNothingThatThePoolCouldHold`, which catches `bound-no-pool`; `HardStopsOnSmallDisks.EvictOnlyWhatTheyCannotWrite`.
