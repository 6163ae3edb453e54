# The masters' earlier figures

These are from 3b8f549 or earlier, and "now" means the commit that its section names. [The full rate](full-rate.md) has the later ones.

| Aim | Result | |
|---|---|---|
| One master with its share: a lookup's p99 is at most 3 times a bare round trip's | 1.1 to 1.5 times | met |
| With five thirds of that share, it refuses nothing | nothing refused | met |
| Five masters on one machine, at half the rate: at most 5 times bare | 17 times | **missed** |
| At the full rate for five minutes: no lease lost, no leader changed, memory flat | none, none, and 4% more | met in the one run |
| The same: nothing refused, and at most 25 times bare | 0.25% of lookups and 25% of saves; 69 times | **missed** |
| At 1.5 times the rate: no lease lost, no leader changed, 90% of the peak served | all three | met |
| Two seconds after that, the p99 is calm's | in two runs of three | **missed** once |
| The masters on half their cores lose no lease | 0, 0 and 40 lost | **missed** once |
| 2,000 owners lose no lease | 0, 45 and 1,153 lost | **missed** twice |
| On separate machines: nothing refused, no lease lost, at most 5 times bare | at best 10% of saves refused, and 7 times | **missed** |
| Two masters lost: no chain waits a second, and writes resume within two | 1.5 to 3.7 s, and 2.0 to 3.7 s | **missed** |
| An idle master uses about 1% of a core | 2.7 to 4% | **missed** |

**The figures below are of the control plane only, and of a lighter load:** one round of 1 to 31 keys, with two fifths as many lookups, and none after a failover.
[The journal](honest-benchmarks.md) has the full load's.

Unless a section says otherwise, the masters have 19 virtual cores of an EPYC and the owners the other 13 of the same VM, with 2 million keys
and default settings. "Before" is 832a25f with the benchmark's newer flags, and it took turns with "now". Three figures in a cell are three runs.
No run had a wrong answer, and none on one machine leaked a key. [The retry budget](retry-budget.md),
[load shedding](load-shedding.md) and [who leads](who-leads.md) tell what changed in between.

## One master with its share

Five masters and their owners overfill one machine. So this gives one master a fifth of each request, and a fifth of the shards and keys.
It flatters: that master does no follower's work, and a real chain waits for the slowest of five. "Now" is 8fedd8b, on the Milan generation.

```
poolkv-bench control --owners 600 --masters 1 --shards 10 --share 0.2 --keys 4200000 --load 1 1.67 --duration 10
```

| Load | | Lookups refused a second | Lookup p50, ms | p99, ms | p99 over bare | Cores |
|---|---|---|---|---|---|---|
| 1 | before | 0 | 1.6, 3.2, 0.29 | 17, 49, 9.3 | 19, 55, 16 | 3.3 |
| 1 | now | 0 | 0.22, 0.22, 0.23 | 1.1, 1.2, 1.3 | 1.1, 1.5, 1.4 | 5.5 |
| 1.67 | before | 8,200, 146,000, 8,200 | 22, 72, 13 | 107, 228, 125 | 85, 816, 92 | 3.4 |
| 1.67 | now | 0 | 1.1, 0.69, 1.4 | 11, 8.9, 13 | 7.0, 5.6, 7.7 | 5.9 |

No save was refused. The gain is from having six link threads where there were three.

## Five masters on one machine

```
poolkv-bench control --owners 600 --masters 5 --load L --duration 10
```

| Load | | Lookups answered, thousands a second | Refused a second | Saves refused, of 150,000 or 300,000 | Leases lost | Lookup p99, ms | p99 over bare |
|---|---|---|---|---|---|---|---|
| 0.5 | before | 600, 601, 601 | 0 | 0 | 0 | 31, 42, 35 | 11, 14, 14 |
| 0.5 | now | 598, 602, 600 | 0 | 12, 0, 1 | 0 | 51, 42, 45 | 17, 17, 17 |
| 1 | before | 448, 345, 470 | 767,000, 839,000, 738,000 | 0 | 10, 12,893, 20 | 1,510, 2,860, 1,770 | 509, 946, 554 |
| 1 | now | 1,201, 1,193, 1,198 | 227, 259, 40 | 40,000, 33,000, 46,000 | 0 | 202, 201, 214 | 58, 51, 55 |
| 1 | now, for 300 s with 21 million keys; one run | 1,197 | 2,964 | 74,000 | 0 | 257 | 69 |

The long run is at 4517249, and the rest at 8fedd8b on the Milan generation. No leader changed. In the long run the five masters' memory was 12.9 GB
after 30 s, 13.2 halfway and 13.4 at the end.

The masters use 16 of their 19 cores at half the rate already, and the owners 10 of their 13, so these times are mostly waits for a core.
**At half the rate the p99 is worse than before**, by a quarter here and by up to 2.4 times in the runs below. The causes are the link threads' lower
priority and their greater number, where five masters share the same cores ([journal/load-shedding.md](load-shedding.md#what-the-lower-priority-costs)).

## A master fails

These are the same runs at half the rate, which go on with `--fault kill` or `--fault pause` and `--fault-duration 5`. The table has the chains that asked
the failed master's shards in those five seconds, which are most chains.

| The busiest master is | | Lookup p99, ms | Calm p99 of that run | Longest chain | Requests refused |
|---|---|---|---|---|---|
| killed | before | 75, 111, 53 | 31, 42, 35 | 153, 352, 139 | 0 |
| killed | now | 72, 74, 65 | 51, 42, 45 | 175, 227, 155 | 434, 5,889, 3,900 |
| stopped | now | 49, 46, 47 | 53, 44, 33 | 122, 126, 141 | 35, 0, 33 |

So no lookup waits for the election. Saves do, for up to 1.1 s. [performance.md](performance.md#a-machine-fails) has the same for real owners.

## Past the knee

These runs and the next are at 1023d03, with 4 s for each load. The VM's host took cores away during the third run of each kind.

```
poolkv-bench control --owners 600 --masters 5 --duration 4 --load 0.5 1 1.5 0.5
poolkv-bench control --owners 600 --masters 5 --duration 4 --master-cores 9 --load 0.25 1 0.25
poolkv-bench control --owners 2000 --masters 5 --duration 4 --load 0.3
```

| | | Lookups answered, thousands a second | Saves refused, thousands a second | Leases lost | p99 in ms before the overload | And from 2 s after it |
|---|---|---|---|---|---|---|
| 1.5 times the rate | before | 390, 370, 295 | 0 | 489, 2,300, 27,714 | 21, 19, 62 | 233, 226, 504 |
| | now | 1,793, 1,791, 1,717 | 200, 155, 317 of 450 | 0 | 50, 42, 89 | 37, 34, 125 |
| The full rate on 9 cores | before | 250, 255, 222 | 0 | 48,848, 52,796, 51,424 | 48, 41, 119 | 3,062, 5,990, 6,996 |
| | now | 1,185, 1,155, 1,110 | 124, 156, 186 of 300 | 0, 0, 40 | 77, 78, 127 | 83, 92, 141 |
| The full rate from 2,000 owners | before | 819, 784, 576 | 0 | 118,320, 140,112, 191,334 | | |
| | now | 1,187, 1,158, 1,104 | 115, 173, 217 of 300 | 0, 45, 1,153 | | |

An overload now costs [saves first](../docs/internals/protocol.md#overload), and no leader changed in any of the newer runs in this table. But it can still
feed itself. Masters that are short of cores can [change leaders](bugs/43-groups-go-round.md), and each change ends the owners' leases on
that shard and brings more lookups. [The runs on separate machines](#on-separate-machines) show that.

## Two masters lost for good

```
poolkv-bench control --owners 600 --masters 5 --duration 4 --load 0.5 --lose-masters 2 --burst 2000000 --fault-duration 5
```

This kills the two busiest masters as 2 million placements are submitted, then adds two empty ones and removes the dead, as an operator would.

| | Before, one run | Now |
|---|---|---|
| Longest chain of lookups, s | 5.8 | 1.5, 3.7, 1.9 |
| Longest time in which a shard saved nothing, s | not measured | 3.0, 3.7, 2.0 |
| All placements decided within, s | 10.0 | 7.5, 9.9, 12.2 |
| Other requests refused, millions | 3.5 | 0.39, 0.72, 0.95 |
| Replaced within, s | 6.6 | 3.2, 5.7, 6.1 |

About 1.55 million placements were undecided at once, and 169 were aborted in the third run. The benchmark now spreads its burst between other work, so the
columns are not quite alike. In one run on separate machines, with no replacement, the longest chain on three of the owners' machines took 0.76 to 0.97 s.

## On separate machines

Five masters have 8 cores each, and 600 owners run on 20 more machines, with 21 million keys for 300 s. The network is tunnelled.

```
poolkv-bench echo --listen 0.0.0.0:9300 --dir DISK                   # beside each master
poolkv-bench control --connect MASTERS... --echo ECHOES... --credentials DIR --name UNIQUE \
    --owners 30 --threads 2 --keys 1050000 --duration 300 --start-at UNIX_TIME    # on each of 20
```

| | Lookups refused | Saves refused | Leases lost | Leader changes | p99 on the median machine | Over bare |
|---|---|---|---|---|---|---|
| Before, for 40 s with 4 million keys | 70% | 5% | 306,543 | 108 | 5.3 s | 146 |
| 1023d03, while one master's host took its cores | 19% | 19% | 238,673 | 117 | 20 s | 493 |
| The same again | 2.5% | 19% | 142,127 | 21 | 7.7 s | 207 |
| 1023d03, a third run | 0.07% | 9.8% | 0 | 0 | 207 ms | 7.1 |
| With the fix of 2848795, and that machine replaced; 19 of the 20 were read | 0.7% | 16% | 23,549 | 40, in the first 45 s | 341 ms | 12 |

Each master used about 3.7 of its cores, but its tunnel used 80 to 95% of the one core that it can. So this measures the tunnels as much as the masters, and we
have no run on a real network. The first two runs showed [a leader that hears everything late](who-leads.md), which now steps down. With 2,000 owners
the tunnels are full, and leases are lost by the hundred thousand.

## An idle master

On a busy machine, each of five masters with 8 idle owners used 3.5 to 4.0% of a core, against 6.0 to 6.6% before. At a calmer moment it was 2.7% against 4.9%.

## What a million puts a second would take

That is 3.3 times the target: 2,000 owners, with four million lookups. This is an extrapolation from the runs above, for each of five masters:

| | Measured | At a million puts a second |
|---|---|---|
| Link threads | 5.1 cores for a master's share of the target, with a p99 of 1.2 ms | 17 cores. A master starts its 20 link threads by itself if it has 27 cores. |
| Apply threads | 0.66 cores at 227,000 puts, with 21 million keys | 2.9 cores, of the four threads that there are |
| The consensus thread | 0.57 cores at 150,000 puts, and 0.61 at 300,000 (both before) | 0.8 of its one core, if that line holds |
| Packets from the owners | 75,000 a second | 250,000 |
| Disk | | about 400 MB/s |

So it takes about 28 cores for each master, and a network that spreads its packets over them. The consensus thread would have little margin, and none with two masters down.
Ten masters with `--shard-replicas 5 --accept-loss-by-a-minority --shards 96` would halve its share and the disk's, at the price of more frames. No run has come near this: the most that five masters have
committed is 300,000 puts a second, and 2,000 owners still lose leases at a third of this load.
