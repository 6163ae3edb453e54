# The baseline

The tag `baseline` is d9e41ea, the first commit on which the main job was run from start to finish.

`poolkv-bench replay --workload chat`, with 3 masters and 4 owners of 256 MiB, on a machine that was
busy with builds: a restore took 1.26 ms at the median and 13.5 ms at the p99. Byte hits were 68.6%
against an ideal LRU's 78.2%, and 70% of hits were local. The pools were 88.3% full, no put was
refused, and no answer was wrong.

On a quiet machine with 32 cores, with 8 owners and 24 workers each:

| Workload | Load | p50 | p99 | Byte hits (ideal LRU) | GB per core-second |
|---|---|---|---|---|---|
| `chat` | 5 | 1.7 ms | 7.6 ms | 77.4% (80.2%) | 0.59 |
| `chat` | 10 | 2.2 ms | 11.7 ms | 74.7% (79.9%) | 0.59 |
| `chat` | 14 | 2.8 ms | 18.2 ms | 73.2% (80.0%) | 0.57 |
| The conversation trace | 90 | 1.0 ms | 15.0 ms | 15.4% (17.6%) | 0.09 |

[The earlier figures](earlier-figures.md) have the commands, and what came next.

## Release 0.2 beside it, and beside 4dea12d

`poolkv-bench replay --owners 8 --workload chat --pool 1GiB --workers 24 --duration 9 --load 7`, on a VM with 32 EPYC cores. Each older commit alternated with cd62defb, three times after a warm-up.
Each ran its own replayer, which [has changed since](honest-benchmarks.md). No answer was wrong. The ideal LRU hits 80.3%.

| | Restore p50, ms | p99 | Save p99 | Byte hits, % | GB per core-second |
|---|---|---|---|---|---|
| Views: d9e41ea | 1.8, 1.9, 1.8 | 9.0, 8.6, 8.0 | 13, 14, 13 | 78.4, 78.0, 78.3 | 0.59, 0.56, 0.58 |
| cd62defb | 2.0, 2.0, 2.1 | 9.7, 10.3, 10.3 | 19, 20, 20 | 80.0, 80.0, 79.7 | 0.75, 0.72, 0.72 |
| Views: 4dea12d | 1.8, 1.9, 311* | 9.3, 10.1, 3,699* | 24, 28, 4,152* | 79.6, 79.8, 44.4* | 0.74, 0.73, 0.15* |
| cd62defb | 1.9, 1.9, 23* | 10.7, 9.2, 136* | 20, 19, 5,654* | 79.9, 79.7, 47.1* | 0.74, 0.77, 0.22* |
| Copies: 4dea12d | 2.4, 2.4, 116* | 11.4, 12.6, 2,642* | 20, 18, 3,079* | 79.9, 79.7, 60.7* | 0.66, 0.66, 0.21* |
| cd62defb | 2.0, 1.9, 2.6* | 7.8, 6.9, 78* | 21, 20, 141* | 80.2, 80.0, 79.6* | 0.74, 0.77, 0.65* |

\* The VM's host took over 300 core-seconds from each side of this round, and under one from the others.

**Restores into buffers, which the engines use, have gained. Views have not:** they wait as long as at 4dea12d, and their p99 is a fifth longer than at d9e41ea, whose saves were also quicker.
d9e41ea's replayer has no store that copies. [The causes](critical-path.md#views) were found afterwards.
