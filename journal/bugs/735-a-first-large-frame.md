# Bug 735: an overload's first large frame was served whole

**Found by** the simulator: `--overload` cost an owner a lease with seeds 888048 and 888060, at 7ae8dece. We logged every frame there.

**How it showed.** A link thread served all reads of one frame, for 400 to 600 ms, where a lap should end at 250. The renewals behind it came too late.

**The causes.** Within a frame, `LoadShedder` goes by the least cost of a read in three earlier frames. That was zero, for two reasons.

1. The simulator charged one key of a `QuorumLookup`, but took off all that were refused. So some frames cost less than nothing. That was so in both seeds.
2. With that mended, seed 888284 failed. Frames of under 16 reads gave no figure, and a thread that had seen fewer than three larger ones took reads to be free.

**The fixes.** The simulator charges every key, which is more load than before. Until there are three figures, frames of four reads give one.

| At 7ae8dece | Of 300 seeds from 888000, failed |
|---|---|
| Unchanged | 4 |
| Negative costs taken as zero | 7 |
| Every key charged | 1 |
| And the first guess | 0 |

**The test.** `LoadShedder.ALapIsCutShortInTheFirstLargeFrameToo`.

**The limit.** A frame of unusually cheap reads still lowers the figure for the next three. To count a `QuorumLookup` as one read there did not mend the second row, so we left that out.
