# Many masters with one thread each

Until masters had [threads](master-threads.md), a fleet grew by adding them, and 600 hosts took 48, each shard on three.
These are the measurements of that layout, which are also the only ones from separate machines. Lookups were timed key by key,
and the commands are those of the commits that are named.

## The control plane, on separate machines

`poolkv-bench control` drives real masters, with real logs and fsync, over TLS. Its synthetic owners
use the real owner's code for links, leases and writes, leave out the bytes, and check every answer.
**These figures are of the control plane only.** No run had a wrong answer.

```
poolkv-bench echo --listen 0.0.0.0:9300 --dir DISK                   # beside each master
poolkv-bench control --connect MASTERS... --credentials DIR --echo ECHOES... --name UNIQUE \
    --owners 15 --keys 525000 --duration 300 --start-at UNIX_TIME    # on each of 40 machines
```

The machines are VMs with 3 cores, whose traffic goes through tunnels in user space. Under this load a
bare round trip there takes 13 ms at p50 and 36 ms at p99, so read the ratios and not the times. A range
is from the owners' median machine to their worst. Each figure is from one run, on one of these:

- **The latest set**, at c880160. Since then the masters have changed only in when a slow one gives way.
- **A slice**: three masters that get what three of 48 would (`--slice 0.0625`), at aab7e76.
- **The first set**, at 123ecde for 3 and 12 masters and at 83c1481 for 48.
- **Busy hosts**, at 4ee9c6f: other tenants took up to a core from some machines. The runs with 48
  masters left out six of the worst.

### 600 owners for five minutes: 48 masters, 21 million keys

| | The latest set | Target | |
|---|---|---|---|
| Lookups, puts, evictions a second | 1,199,000; 300,000; 299,000 | the above | met |
| Refusals; wrong answers | 0; 0 of 441 million | | |
| Changes of leader | 0 | none | met |
| Leases that lapsed | 0 of 57,600 | none | met |
| Lookup p99 | 132 to 160 ms: 3.6 to 3.9 times the bare round trip's | 5 times | met |
| Commit p99 | 201 to 233 ms: 3.9 to 4.2 times round trip + fdatasync | 10 times | met |
| Cores used by the masters' processes | 32; their machines used 96, with the tunnels | 48 | met |
| Memory and disk of all masters, every 30 s from the 30th | 14.2 GB, 7.9 GB, flat to 0.2% | bounded | met |

The one master that we asked had saved 79 snapshots. One follower missed its leader for 511 ms and asked for
votes, which it did not get. The slowest renewal took 701 ms, of the 800 that a lease has to spare.

The bare round trip is a UDP echo from the owners' machine to any of the masters', during the run. Two
earlier runs asked only one master's machine, and had ratios of 3.4 to 8.8 for lookups. They also lost 1%
and 0.25% of their leases: see [the journal](lost-leases.md).

### Failover under that load

After those five minutes the master that led two shards and the root was killed while 5 owners restarted,
and then stopped. In another run it was cut off while 5 restarted; 30 of the 40 machines reported that one.

| Longest wait of any request on the affected shards | Killed, then stopped | Cut off | A slice: killed, then stopped | Target |
|---|---|---|---|---|
| New put | **1.19 to 1.32 s** | 0.82 to 0.95 s | 0.68 s | 1 s |
| Eviction | **1.11 to 1.21 s** | 0.81 to 0.92 s | 0.70 s | 1 s |
| Overwrite or delete | 1.46 to 1.92 s | 1.24 to 1.72 s | 1.61 s | 2.5 s |
| Lookup | **1.66 to 1.90 s** | **1.56 to 1.65 s** | **1.58 s** | 1 s |
| The other shards' lookup p99, over calm | 1.0 to 1.25 | 1.1 to 1.25 | 0.7 | 2 |

The new leaders were elected within 0.8 s. The rest is three round trips and a backlog, on a network where
the longest put takes 0.5 to 0.7 s with no fault at all. The first set and the busy hosts stayed under 1 s.

The longest lookups are, by design, of keys whose value has just ended. Such a lookup waits as an overwrite
does, for the leases of the owners that restarted, since their workers may still be reading that value. The
p99 of all lookups on those shards was 0.6 to 0.7 s.

Nothing was refused, and 38,000 lookups and evictions were asked again, which is a fortieth of a second's
traffic. Afterwards every acknowledged put was read back. The masters had 21,031,109 values: the 21,030,901
that the owners knew of, and 208 of the 409 that the restarted owners had left undecided.

On the first set, with 70 million keys, a master was killed just as **2 million placements** were
submitted (`--burst`). All were on the wire at once, and **all were committed
within 1.9 s**. Afterwards the masters had exactly the 70,012,679 values that had been acknowledged and
not ended. Meanwhile the other shards' lookup p99 rose 2.1 to 3.4 times, and 74,000 other requests were
refused. At that size the masters took **131 bytes** of memory for each replica of a record, everything
included.

On the latest set, with 3 million keys, 1,951,108 of them were sent at once and committed within 2.6 s, and the count was
again exact. The other 48,892 were refused before they were sent. Ten machines had started late, so
their share probably met shards that were already overloaded.

### Beyond the knee

On a slice with 600 owners, for 8 s at each load:

| Load | Lookups a second | Puts | Refused | Lookup p99 | Masters' memory |
|---|---|---|---|---|---|
| 1 | 75,000 | 19,000 | 0 | 34 ms | 0.93 GB |
| 2 | 150,000 | 38,000 | 0 | 82 ms | 0.94 GB |
| 3, the knee | 225,000 | 56,000 | 150 | 155 ms | 0.95 GB |
| 4 | 296,000 | 74,000 | 6,300 | 176 ms | 0.96 GB |
| 6 | 430,000 | 105,000 | 28,000 | 212 ms | 1.01 GB |
| 8 | 513,000 | 117,000 | 119,000 | 259 ms | 1.02 GB |
| 12, three times | 650,000 to 740,000 | 91,000 to 97,000 | 291,000 to 368,000 | 328 to 439 ms | 1.09 to 1.15 GB |

**No lease was lost** and no leader changed, up to four times the knee, and the operations served never
fell. A master that is starved while the others are not [hands its shards over](slow-masters.md).

### With more masters

![Operations served against the load offered](masters.svg)

`--load` takes several values, and runs them in turn. The knee is the highest of them at which under 1%
of the requests were refused. There were 600 owners, and 3 million keys, or 6 million for 48 masters.

| Masters | First set: knee | Its lookup p99 | Most operations a second | Busy hosts: knee | Most |
|---|---|---|---|---|---|
| 3 | 0.3 | 153 ms | 829,000 | under 0.2 | 481,000 |
| 12 | 0.9 | 206 ms | 2,748,000 | 0.6 | 2,128,000 |
| 48 | | | | 2; 1.4% refused at 3.3 | 5,713,000 |

So 12 masters carry 3.0 times what 3 do, which only just meets our aim, and 3.3 times at their most. The
slowest machine sets the knee. At load 3.3, 48 masters served **945,000 puts**, as many evictions and 3.8
million lookups a second, and lost no lease.

Past the knee, throughput did not fall by more than 6% in any of these. In two of the four with 3 and 12
masters, the slowest lost leases at over twice the knee. That was before
[the cure](lost-leases.md), and they have not been run again.

### With more owners and more keys

48 masters and 6 million keys, at 240,000 lookups and 60,000 puts a second in all:

| Owners | Masters' cores | Their memory | Frames to them a second | Lookup p99 |
|---|---|---|---|---|
| 60, on busy hosts | 22 | 6.2 GB | about 190,000 | 47 to 130 ms |
| 600, on busy hosts | 23 | 9.6 GB | 561,000 | 63 to 98 ms |
| 2,000, on the first set | 26 | 17.5 GB | 1,083,000 | 86 to 210 ms |

A link costs about 120 KB. The cores say little, since a master with time to spare makes smaller
batches. Keys cost only memory: at the full rate the masters used 29 cores with 21 million and with 70
million, and 92 bytes more for each further replica.

**2,000 owners**, on the first set, for 8 s at each load:

| Load | Lookups a second | Puts | Refused | Lookup p99 | Leases that lapsed, of 192,000 |
|---|---|---|---|---|---|
| 0.3 | 1,191,000 | 300,000 | 0 | 0.36 to 0.53 s | 63 |
| 0.6 | 2,353,000 | 585,000 | 28,000 | 0.53 to 3.5 s | 29,218 |
| 1 | 3,786,000 | 901,000 | 193,000 | 0.62 to 3.5 s | 20,335 |

So the headroom target is **missed**. The masters used 35 cores and held no election, but their 96,000
links made 2.2 million frames a second, and the slower machines' tunnels could not carry their share. On
the busy hosts it was far worse: of two runs, one gave no report, and in the other the four machines that
reported lost leases at every load.

The latest set had only 40 machines for these owners, and a bare round trip took 0.2 to 0.4 s at p99. The four
that reported in time were served their full share, but lost leases at every load, and the masters
[made it worse](slow-masters.md) by handing shards to each other too readily. With that mended,
a slice served load 0.6 with no refusal, and at load 1 95% of the lookups and 85% of the puts, with **no lease
lost** and a p99 of 0.57 s. On slower machines, at 98e72b5, a slice was past its knee at 0.6 and did lose leases.
A lookup waits for its master's lap of all its sockets, and that grows with the owners.

## The control plane, on one machine

Masters and synthetic owners share the cores, over loopback and TLS. Each table is from one run of each
command. None had a wrong answer or leaked a key.

### Overload

On 32 AMD EPYC cores, at 935582f:

```
poolkv-bench control --owners 150 --masters 3 --threads 14 --keys 2000000 --duration 22 \
    --load 1.5 3 3 3 3 3 3 3 3 3
```

| Second | Load | Lookups a second | Puts | Refused | Lookup p50 | p99 | Masters' memory |
|---|---|---|---|---|---|---|---|
| 25 | 1.5, the knee | 450,000 | 113,000 | 39 | 11 ms | 41 ms | 1.36 GB |
| 50 | 3 | 755,000 | 161,000 | 204,000 | 33 ms | 73 ms | 1.44 GB |
| 100 | 3 | 751,000 | 151,000 | 217,000 | 35 ms | 75 ms | 1.50 GB |
| 150 | 3 | 672,000 | 132,000 | 318,000 | 45 ms | 81 ms | 1.55 GB |
| 200 | 3 | 743,000 | 151,000 | 225,000 | 36 ms | 88 ms | 1.60 GB |
| 250 | 3 | 788,000 | 162,000 | 169,000 | 33 ms | 60 ms | 1.62 GB |

At twice the knee **no lease was lost**, no leader changed, and throughput stayed above 84% of its peak.
Evictions kept up with the puts. Memory rose by 12% over those 200 s, and then nearly levels off: in a run of
440 s at load 3 it was 1.60 GB at first, and 1.66 to 1.74 GB from the 80th second on. We have not found what
grows; the links' buffers keep their largest size. That run lost no lease either, but in its first step and its last
three it served only 63 to 75% of its peak. The load was the same throughout, so we suspect the
machine's other tenants.

A bare round trip takes about 1 ms at p99 here, so a lookup's p99 is ten times that even at a third of the
knee: it waits for the master's lap of all its sockets.

### Failover

On 22 cores at 935582f, as is the next table, while another run used the other ten:

```
poolkv-bench control --owners 100 --masters 4 --threads 4 --keys 2000000 --duration 6 --load 0.6 \
    --fault F --fault-duration 7 --restart-owners 3
```

| The master that leads most is | Longest put or eviction | Overwrite or delete | Lookup: p99, longest | Other shards' lookup p99: calm, after |
|---|---|---|---|---|
| killed | 0.51 s | 1.48 s | 0.37 s, 1.46 s | 4.7 ms, 12 ms |
| stopped | 0.51 s | 1.50 s | 0.38 s, 1.47 s | 6.4 ms, 9.0 ms |
| cut off | 0.54 s | 1.46 s | 0.04 s, 1.11 s | 1.6 ms, 6.3 ms |

The longest lookups are again of keys whose value is ending. With only four masters the other shards' p99
**can more than double**, since each survivor takes on a third more, and the repairs besides.

### Owners lost for good

```
poolkv-bench control --owners 600 --masters 3 --threads 8 --load 0.1 --keys 19600000 \
    --duration 8 --lose-owners N --fault-duration 12
```

| Owners lost | Lookup p99, calm | After | Ratio (target: 2) | Repairs made |
|---|---|---|---|---|
| 1 | 73 ms | 72 ms | 0.98 | 58,666 |
| 30 | 82 ms | 55 ms | 0.68 | 137,002 |

Thirty owners hold about 2 million copies, so most of their repair was still to come when the run ended.
The masters were already busy, which flatters the ratios. At 080798a, with a calm p99 of 8 to 12 ms, they
were 1.05 and 1.21.

With `--keys 70000000` and no fault, the masters took 96 bytes for each replica of a record, grants included.
