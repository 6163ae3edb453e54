# Bug 350: a large value empties the disk

**Found** by a check, on real processes. Two owners' disks of 128 MiB were full of values of 16 KiB, which had been read in a random order. Three puts of 2 MiB then evicted 4,941 of the 8,064.

**The cause.** A row has at most six runs of pages. While a value did not fit, the disk evicted more by LRU, which frees pages far apart once reads have shuffled the order. Long runs appear by chance only when most of the disk is free.

| Option | |
|---|---|
| Do not write such a value | A stop must write everything, and large values would hardly ever reach a disk. |
| More runs in a row | Rows have one size, and a value in thousands of pieces is slow to read. |
| **Evict by position** | Chosen. Once a 32nd of the disk is free besides, it clears one stretch, from the next victim on. That may take values that LRU would keep, but only as many bytes as the new one has. |

The same puts now evict 730, in one run, half of them for that 32nd. It costs a map from pages to rows.

**A wrong guess:** that LRU could serve where no stretch is found. With a pin after every 20 values, one put of 8 MiB still evicted 61% of a disk of 256 MiB, did not fit, and kept a shutdown from ending. Without pins, a stop that had to write it evicted 76%, since it spared all that was in memory. Now such a value stays unwritten until a stop, which writes the smaller ones in its way again elsewhere.

The tests are those of `ALargeValueOnAFullDisk`.
