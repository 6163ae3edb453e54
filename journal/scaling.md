# Scaling

The target is 600 hosts: 1.2 million lookups, 300,000 puts and 300,000 evictions a second, over 17 to
70 million keys. `--load 1` below is one such host's share for each owner.

**The target is not met.** Five masters answer its lookups, but in most runs they refuse a tenth to a half of its saves, and lookups wait far longer than we aim for.
Their time goes into packets, since each request asks nearly every master. These are single runs of [the control plane](#the-control-plane) at 8c440969, on one machine unless they say otherwise.
[The journal](full-rate.md) has the rest.

| Aim | Result | |
|---|---|---|
| The full rate for five minutes, with 17 million keys: no lease lost, no leader changed | none | met |
| Nothing refused | 48% of saves, and 4 lookups in a million | **missed** |
| A lookup's p99 is twice a bare round trip's, on 10 cores in all | 523 ms, or 237 times, on 16.8 cores | **missed** |
| Memory is flat | It grew by a quarter | **missed** |
| At 1.5 and 2 times the rate, on five cores in all, or with threads stalled for up to 100 ms: no lease lost, no leader changed | none | met |
| They then serve 90% of their peak | Yes, but on five cores lookups crowd out nearly all saves | **missed** there |
| The busiest master is killed during a burst of 2 million placements: no lookup refused, all decided | none refused, and decided in 9.6 s | met |
| Those lookups' p99 is 100 ms | 1.2 s | **missed** |
| 2,000 owners lose no lease | each lost one | **missed** |
| 4 million lookups and a million puts a second | One master answers 4.1 million keys with 370,000 puts | **missed** |
| A `match` of 16,000 keys takes 10 ms | [16 to 18 ms](chains.md) | **missed** |
| On separate machines, for five minutes (b89b7ea9): nothing refused, no lease lost | 18% of saves refused, and leaders changed again and again, on hosts that took up to half of a master's cores | **missed** |

## The basis of the advice on sizes

[The manual](../docs/operating/sizing.md#how-many-masters) asks for 8 cores a master at 600 hosts. Each of five used 3.5, and its tunnelled network 1.7 more.
With two masters down, or three in all, each leads two thirds more. Each took about 55,000 small packets a second from the owners.
Its memory grew by up to 1 GB in five minutes, and had not stopped.

## The control plane

`poolkv-bench control` drives real masters, with real logs and fsync, over TLS. Its synthetic owners use the real
owner's code for links, leases, quorum reads and writes, leave out the bytes, and check every answer.

A request has an engine's three rounds: a match, a restore, and its puts. Nine restores in ten go by the match's hints and ask nothing (`--through-pool`). A save that comes over a second after its miss may add a fourth, which is left out. Chains have 24 or 155 keys on average, of which the last
fifth is missing, and a host asks for 2,500 keys a second. After a failover, owners [compare their copies](../src/owner/core/integrity/README.md#after-a-new-epoch) with the new leaders.
[A test](../tests/cluster/benchmarks/test_control_load.py) holds these counts to those of real owners. A round is timed from when it was due until its last answer, and
the bare round trip is a UDP echo during the same run.

```sh
bench/main_job.py control-long control-spin control-overload control-half-cores control-stalls
bench/main_job.py control-failover control-wide control-ceiling
```

These give the figures above, the short ones with `--flags "--keys 2000000"`. They put the masters on 19 of 32 cores and the owners on the rest. For separate machines, give each a copy of `poolkv credentials fleet`, and run:

```sh
bench/control_apart.py master I --masters M --credentials fleet --dir DISK     # on each of five; M is HOST:PORT,...
bench/control_apart.py owners I --masters M --credentials fleet --json I.json \
    --owners 30 --threads 2 --keys 850000 --duration 300 --start-at UNIX_TIME  # on each of twenty
bench/control_apart.py summary *.json
```

## Masters that come and go

`poolkv add-master` and `remove-master` work while the fleet serves, and replicas even
out to within one by themselves, as do [a large fleet's leaders](../docs/operating/sizing.md#how-many-masters). `tests/cluster/masters/test_masters.py` goes from three masters to six, replaces
a dead one and goes back to three, under overwrites that are each read back through another owner.
The simulator replaces masters in the middle of its other faults.

With 20 million keys on each of three masters on one busy machine, under 15,000 puts a second, in one
run at 123ecde:

| | |
|---|---|
| One master's disk | 1.4 GB, of which 425 MB is log |
| Restarted on its own disk, it is ready after | 5.8 s |
| Restarted on an empty disk | 2.9 s |

Its own disk is still the slower way, since it applies its log again, on one thread. The cluster serves
meanwhile, but after a power loss of all masters nothing does.

## Real owners

These runs are of older commits, which they name.

### 600 on one machine

```
poolkv up --dir D --owners 600 --masters 5 --pool 4MiB --detach --owner-flags '--transfer-threads 1'
poolkv-bench replay --dir D --workload chat --shrink 64 --workers 1 --threads 2 --load 0.2 \
    --duration 40
```

On 32 cores at 935582f, with TLS and blocks of 4 to 128 KiB, all 34,954 timed restores were served and
every byte was right. Byte hits were 76.9% against an ideal LRU's 79.4%, half of the hits were local, and
no put was refused. A restore took 3.2 ms at p50 and 25 ms at p99, on 20 busy cores.
This shows that an owner works at that width, not how fast it is.

### 48 machines

These were recorded in caa906b. Each machine has one owner with 512 MiB,
and five more have the masters. The blocks are real, the links have
TLS, and the network is tunnelled. Every machine makes the same trace and plays its own
host's part; a key has one value, whoever puts it, so every byte can be checked anywhere.

```
poolkv-bench replay --workload chat --owners 48 --pool 512MiB --workers 2 --load 0.5 \
    --duration 100 --seat N --seat-socket S --start-at UNIX_TIME               # on each of the 48
```

In the second run, within a minute: a master lost power; an owner was killed for 6 s; a master was
wiped; a master and an owner were cut off for 8 s; an owner was stopped for 6 s; and then all five
masters lost power. The two runs had different machines, so their times do not compare.

| One run each | Calm, 3 cores a machine | With those faults, 2 cores |
|---|---|---|
| Timed restores; verified GB/s in all | 12,439; 2.4 | 17,850; 2.3 |
| Wrong answers | 0 | 0 |
| Failed | 0 | 11, all on the killed and the stopped owner |
| Given up by a worker that was a whole timeout behind | 0 | 21, all on the killed and the cut-off owner |
| Byte hits, against an ideal LRU's | 75.7% against 81.5% | 69.6% against 81.0% |
| Local share of hits | 36% | 36% |
| Restore p50, on the median machine | 14 ms | 42 ms |
| Restore p99, on the median machine and the worst | 95 ms, 0.9 s | 2.0 s, 7.2 s |

The 2.0 s is the power loss of all masters, which were ready within 1.6 s of their restart. Through
the other faults, the median machine's slowest restore in each 2.5 s was at most 0.34 s, against about
0.13 s before them. Afterwards every value had two copies. The calm run's byte hits are 93% of the
ideal's, short of the 95% that we aim at; [the cause](out-of-turn.md) has since been
removed, and 48 owners on one machine now get 97%.
