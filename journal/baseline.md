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
