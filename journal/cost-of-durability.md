# What the rules of durability cost

They were meant to cost a put nothing, and to make `src/` shorter.

## The main job

b807402b and c4aa4fcf took turns on a VM with 32 cores of an AMD EPYC, with 8 owners, `--store poolkv-copies` and
`--server-flags=--encrypt-data`. Chat is `--workload chat --pool 1GiB --workers 24 --duration 9 --load 7`. The run with disks
is the conversations' trace with `--block-size 64KiB --pool 128MiB --disk 512MiB --requests 3000 --load 70`.

| | b807402b | c4aa4fcf |
|---|---|---|
| Chat: a restore's p99, ms | 23.3, 24.8, 21.8 | 24.1, **32.4, 30.3** |
| Chat: a save's p99, ms | 40.8, 42.3, 41.0 | 41.8, **54.7, 52.0** |
| Chat: hits, of an ideal LRU's | 0.987, 0.985, 0.988 | 0.987, 0.986, 0.985 |
| With disks: a restore's p99, ms | 14.9, 14.4, 13.8 | 14.1, 14.4, 13.4 |
| With disks: a save's p99, ms | 31.9, 32.0, 30.5 | 30.2, 33.9, 31.7 |
| With disks: hits | 0.971, 0.963, 0.973 | 0.964, 0.971, 0.965 |

No answer was wrong, and no put was refused. Of the hits, 57% were local on chat, and 22 to 25% with disks.

In the two slow runs the VM had waited 1.3 and 8.8 s for its host's cores, against 0.3 to 0.6 s in the others. Seven more
pairs on chat were spoiled by waits of 6 to 89 s. Their median p99 was 106 and 117 ms, and their CPU time 145.9 and 145.8 s.

Four more pairs compared a05d4fa6. The p99 followed the VM's wait again, in both commits:

| | b807402b | a05d4fa6 |
|---|---|---|
| Chat: a restore's p99, ms | 33.9, 69.5, 22.5, 21.6 | **311**, 26.3, 25.8, 21.8 |
| The VM's wait for cores, s | 19, 30, 0.7, 0.2 | 57, 2.2, 2.1, 0.3 |

So no cost is shown, and one of a few percent is not ruled out.

## The size

The prototype had fewer lines than 0.3, and we expected that to hold. It did not: it had left out format 13, the time before
`upgrade finish`, receipts, marks, the limit on pins and the guard of last copies. The disk's own code is shorter, and all
the rest is longer.
