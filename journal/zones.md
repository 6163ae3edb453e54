# Zones

Three neighbours of twelve owners were killed together, as a rack would be, and took both copies of some values along. Writers probe
owners in turn, and neighbours have started together, so copies were likelier than chance to share a rack.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| No other zone can take a copy | The put succeeds in one zone, the status says so, and the leader moves the copies apart later. | Refusing it: the loss of one zone of two would stop all saves. |
| Zones of very different sizes | Copies may share a zone that has over 75% of the live pools. | Always apart: the first owner to get another label, or to come back, would be sent a copy of everything. Only while no zone has over half: one restart in a fleet of two zones would end it. |
| An owner without a zone | It shares none. | One zone for all such: the same flood, at the start of a rolling restart that sets zones. |
| A zone comes back | Four moves at a time in each shard, paced like [repairs](repair.md), and only to owners that have room or are no fuller. | Moving to any owner: the first few would evict one value for each that they took. |
| What the status calls it | A warning. | A problem: `poolkv wait` would never pass in a cluster with one zone, and the chart would never upgrade. |
| A zone that is given before `upgrade finish` | The owner sends its `Register` again, which then changes only the zone. | Another restart of every owner. |
| The chart | The label that Kubernetes 1.35 copies to pods. | An init container that reads the node, which needs a token and a cluster role on every host. |

The alternatives were reasoned about, and not built.

## What went wrong on the way

- A placer that found none of its probed owners in another zone took the first allowed owner after a random place. The owner next to a zone's block would have got that whole zone's share.
  It now goes in random strides. The first version rounded its stride up to the next that fits, and a test found it still giving one owner 2.2 times its share.
- The simulator's `--zones` found reads of 850 ms in 2 seeds of 60. A fetch goes back and forth between its first two sources, and with three copies in two zones both may be dead. The second is now from another zone.
- That run first made 200 reads a second, and failed in 4 seeds of 400 with a p99 of 27 ms. Each host waits 25 ms at its first ask of each dead relay, and five such were a hundredth of its remote reads.
  It now makes 1,000. So a fleet with very few reads can miss the aim by those alone.
- `GracefulStopsAfterAMove` passed only if the lot gave the second copy to the owner that also read it. It now waits until the holder has heard of its copy.

## Figures

Twelve owners of 256 MiB in four zones, on four cores of a quiet VM, with `chat` at a quarter of its block size and 150 restores a second. One zone fails after 25 s. The others' p99 in ms, in three runs:

| | Calm | The next ten seconds |
|---|---|---|
| Killed, with zones and the old repair (245c3e80) | 5.9, 5.4, 5.5 | 39, 45, 33 |
| Stopped, likewise | 6.4, 5.8, 5.0 | 34, 31, 46 |
| Killed, batches of 512 KiB | 6.2, 6.9, 6.6 | 11.2, 8.1, 9.4 |
| Stopped, likewise | 6.9, 5.9, 6.5 | 11.0, 12.4, 12.2 |
| **Stopped, batches of 256 KiB** | 6.4, 6.2, 6.6 | 9.8, 9.9, 10.5 |

No value was in one zone before any fault. What hurt was the repair, and not the loss. The first second after a stop has a p99 of 11 to 37 ms.

`bench/replay/under_faults.py --only zone-killed zone-stopped` has the same cases for the main job: two owners of eight. Three runs of 23a02b13's daemons, on 32 quiet cores:

| | Calm p99, ms | The next ten seconds (aim: 3 times) | In the repair (aim: 2 times) | Hits, of calm's |
|---|---|---|---|---|
| Killed | 17.5, 17.9, 17.8 | 0.77, 0.73, 0.72 | 0.66, 0.61, 0.63 | 89.9, 90.6, 90.1% |
| Stopped | 16.5, 15.2, 16.4 | 0.83, 0.84, 0.72 | 0.73, 0.71, 0.62 | 90.0% in each |

The others get faster, since a quarter of the load goes with the zone. So does a quarter of the memory. The script still prints MISSED, for it holds a zone to the 95% of hits that one machine's failure must leave.

These cases had never ended in the time that they were given: a dead host's workers took 20 s more to time out. The owners now come back at the end.
That showed [a bug in the benchmark](bugs/295-a-dead-host-counted-as-another.md).

## Three copies in two zones

In 14 of 1,500 seeds of `poolkv-sim --zones`, the p99 of reads went from 3 ms to as much as 27. The one that we traced had R = 3, and its leaders often named both holders of the lost zone.
A reader ranked those two only against each other, so it asked one that it already suspected before the third, which was well. Now all holders are ranked together, unless a relay is named.
One seed of 1,600 then failed, at 14 ms. It passed after the next change of timings, before we had traced it.
