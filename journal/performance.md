# Performance

[The benchmark's page](../bench/README.md) says how poolkv is measured. Unless a section says otherwise, it ran over loopback on a virtual machine with 32 AMD EPYC cores.
Such a machine's speed moves by 15% from one minute to the next, so compare only within a table.

The first two sections are from 7286f35c, unless they say otherwise. **The others are from 3b8f549 or earlier**, before [many fixes](cost-of-fixes.md) and the present paths for restores and saves.

## The main job

8 owners restore into their callers' buffers and keep two copies, where memcached keeps one. memcached waits less than
[Valkey and Mooncake](honest-benchmarks.md#beside-all-three-peers) on these cases.

```
bench/main_job.py --traces FOLDER --stores poolkv-copies,memcached CASE...
```

| Medians of three runs | Restore p99, ms | memcached | Save p50, ms | memcached | Hits, of an ideal LRU's | memcached | GB a core-second | memcached |
|---|---|---|---|---|---|---|---|---|
| `chat` | 8.1 | 15.6 | 5.2 | 1.5 | 1.00 | 0.99 | 0.79 | 0.98 |
| `agents-fast` | 13.9 | 31.4 | 18.2 | 3.7 | 1.00 | 0.89 | 0.51 | 0.63 |
| `conversations-fast` | 5.9 | 7.4 | 15.9 | 2.8 | 1.15 | 1.05 | 0.108 | 0.154 |

The worst runs' p99 were 8.3, 14.9 and 6.1 ms, and no run had more than 1.6 s stolen. No answer was wrong, and poolkv refused no save.
A quarter to a half of its hits were local; on 600 hosts almost none would be.

The aim of 0.4 of memcached's p99, or 0.5 on the conversations, is **missed** in all three. At 70% of memcached's knee, debe0950 met it on the traces and missed it on `chat`.
The aim of 1.25 times memcached's bytes for a core-second, or as many on the conversations, is **missed**, and so is that of halving a save's time.
Those for hits are met. [The journal](main-job.md) has every run and every aim.

In `fanout`, the last of 5,000 threads has a cold prefix of 16 MiB after 63 to 67 ms on 8 hosts, and 72 to 81 on 32. The worst round took 99.

## Restores into buffers

`bench/main_job.py copies full-rate` restores blocks that the host has never seen. Medians of three runs, and at the full rate the worse of two:

| p50 / p99, µs | Cold | Times a bare TCP copy | After a `match` | Times bare | At a host's full rate |
|---|---|---|---|---|---|
| 256 KiB | 441 / 764 | 4.1 (aim: 3.5) | 284 / 641 | 2.4 (aim: 2.5) | 608 / 1,585 |
| 1 MiB | 666 / 1,110 | 2.3 | 480 / 735 | 1.5 | 940 / 2,220 |
| 32 × 1 MiB | 3,793 / 5,390 | 1.6 (aim: 1.2) | 2,957 / 4,342 | 1.24 | |

So the aims for cold blocks are **missed**, as is a p99 of 1 ms at the full rate. That after a `match` was missed in one run, with 2.8.
A prefix of 9 GB evicts nothing and comes at 24 to 25 GB/s at 45e6072c, where bare TCP on 16 streams moves 21 (aim: 80% of that).

A `match` of 16,000 keys takes 15 to 19 ms at p50 (`bench/main_job.py match`, two runs), so the aim of 10 ms is [missed](chains.md).

## The target's rate on each host

Four owners of 4 GiB each carry 2,230 hits and 470 puts a second, at a p50 of 1.5 ms and a
**p99 of 6.9 ms**, on 6.2 cores in all. Hits are 80.6% against the ideal LRU's 80.9%, 70% of them
local. The pools are 96.9% full, and no put is refused (4c605d1, one run).

```
poolkv-bench replay --workload chat --owners 4 --pool 4GiB --workers 24 --duration 16 --load 20
```

## A machine fails

`bench/replay/under_faults.py` replays `chat` on 8 owners and 5 masters at load 10, with a fault after ten seconds. The
table gives the other hosts' restores over the next ten, about 7,000 of them, as multiples of that run's calm p99. Each restore
begins with the lookup that an engine makes, and its wait includes it. The aim is a p99 of at most 1.5 times the calm p99, a p99.9
of at most 5 times, and 95% of calm's byte hits. At 2d2acc4 on a VM with 32 AMD EPYC cores, the range of three runs:

| | Restore p99 | p99.9 | Lookup p99 | p99.9 | Byte hits, of calm's | At 649951d, one run: p99 | p99.9 |
|---|---|---|---|---|---|---|---|
| The busiest master is killed | 0.97–1.06 | 1.6–2.0 | 0.99–1.16 | 1.8–2.9 | 99.1–99.2% | 35 | 53 |
| Is stopped | 0.93–0.98 | 1.4–1.9 | 0.94–1.06 | 1.6–2.1 | 98.8–99.2% | 30 | 43 |
| Is cut off | 0.98–1.07 | 1.4–1.7 | 1.04–1.21 | 1.9–2.3 | 98.8–99.0% | 166 ms | 332 ms |
| Runs 3 ms in 100 | 1.00–1.09 | 1.5–1.8 | 0.98–1.27 | 2.0–2.9 | 98.1–98.5% | not run | |
| Two masters are killed | 0.98–1.02 | 1.4–1.8 | 0.98–1.15 | 1.5–2.3 | 98.0–98.2% | 39 | 48 |
| An owner is killed | 0.80–0.88 | 1.1–1.3 | 0.82–0.93 | 1.3–1.6 | 95.6–96.0% | 0.90 | 52 |
| Is stopped | 0.81–0.90 | 1.2–1.4 | 0.83–0.86 | 1.4–1.7 | 95.5–95.7% | 0.89 | 36 |

**All 21 runs met the aim**, and none had a wrong answer. A failed owner's load goes with it, which is why the others get faster.
Its hits have little margin: the conversations that it was serving are never saved, and an eighth of the memory is gone.

The calm p99 was 13 to 17 ms for a restore and 3.8 to 4.9 ms for its lookup. At 649951d, whose replay makes no lookups, a restore's
was 9 to 12 ms on the same VM, so the lookup accounts for most of the difference, and perhaps not for all. On a machine with a lower calm p99, the
same multiples are harder to meet. The old replay counted part of the cut-off master's stall as calm, so that row has times.

The [hedge delay](../docs/internals/protocol.md#quorum-reads) has since grown from 0.5 to 20 ms. In one run of each at 4ff3424, the restores' p99 was 1.32 times calm's with the master
killed, 1.05 with it stopped, 1.17 cut off, 1.23 starved, and 0.75 with an owner killed. The lookups' p99 was at most 1.47 times calm's, their p99.9 at most 4.9 times, and hits at
least 95.7%. So the aim still holds, with less margin. With a delay of 10 ms, three runs each of a stopped master, a starved one and a stopped owner met it too.

Saves still wait for the election, about half a second. So does a `get` of a key that was being written as its leader failed, where a
restore stops short. [journal/quorum-reads.md](quorum-reads.md) has the steps on the way.

## Remote gets

`poolkv-bench remote --only wire --samples 500`: 3 masters and 4 owners, and blocks that the reading host
has never seen. Each get takes turns with bare TCP copies between two such pools, on 1 to 32 streams, and
with a round trip to a sleeping process. The goal is 1.25 times the best bare copy and three round trips.
At 4c605d1 on a quiet VM with 32 AMD EPYC cores, in µs, the range of three runs:

| Block | | poolkv | Best bare copy | Goal | Runs that met it | With `--spin 20ms` | Runs that met it |
|---|---|---|---|---|---|---|---|
| 256 KiB | p50 | 425–620 | 106–127 | 206–258 | none | 193–244 | none, by 2 to 17% |
| | p99 | 772–1,241 | 207–336 | 487–791 | none | 351–390 | all |
| 1 MiB | p50 | 727–899 | 295–334 | 452–512 | none | 326–451 | two |
| | p99 | 1,167–1,339 | 463–612 | 794–1,029 | none | 496–837 | two |
| 8 MiB | p50 | 1,274–1,487 | 825–845 | 1,361–1,470 | two | 1,053–1,192 | all |
| | p99 | 1,790–2,400 | 1,167–1,290 | 2,367–2,562 | two | 1,487–2,826 | two |
| 32 × 1 MiB | p50 | 2,810–3,170 | 2,253–2,400 | 80% of the bare rate | one: 76–85% | 2,548–2,712 | all: 92–97% |

The runs with `--spin` have their own bare copies and goals. A bare copy with `sendfile` is faster still,
by 12 to 32% at p50.

So by default **the goal is missed up to 1 MiB**. Those blocks come in under the target of 1 ms at p50, and at
p99 only for 256 KiB, in two runs of three. With [`--spin`](../docs/operating/sizing.md#settings-that-trade-one-thing-for-another) they
do at p99 too. A get wakes six threads in a row, which takes about 50 µs each, while the bare round trip
here takes 30 for two: see [wake-ups](wake-ups.md#one-remote-get).

The same command says [where each read's time went](streaming-restores.md#where-a-reads-time-goes).

Threads now poll for a moment while an answer is due, which takes [about a quarter](wake-ups.md#polling-only-while-an-answer-is-due)
off a 1 MiB get. With one of a block's two holders ailing, a host pays once and then avoids it (`--only bad-source`). This was
measured before a silent holder was passed over after 2 ms:

| The holder | Longest get, ms | p99 of about 300 gets, ms |
|---|---|---|
| Is well | 2.1–2.8 | 1.8–2.1 |
| Runs 1 ms in 100 | 35–39 | 1.1–1.5 |
| Is stopped | 35–39 | 1.1–2.6 |
| Is killed | 2.1–2.8 | 1.1–1.8 |

`--owner-flag=--encrypt-data` makes a get two to three times as long, for up to four times the CPU:
see [journal/sending-values.md](sending-values.md).

## Small behind large

`poolkv-bench remote --only crowd --samples 600`: a get of 256 KiB while two workers restore, and two
save, chains of 32 MiB as fast as they can, or while a restarted owner's values are repaired. At a86413b
on the VM with 32 cores, in µs, the range of three runs:

| Behind | Their GB/s | p50 | p99 | Times the quiet p99 (goal: 3) |
|---|---|---|---|---|
| Nothing | | 523–645 | 1,047–1,323 | |
| Restores | 10.6–11.5 | 1,077–1,176 | 3,432–3,924 | 3.0–3.3 |
| Saves | 5.1–5.3 | 821–916 | 3,957–4,309 | 3.3–3.9 |
| Both | 10–13 | 1,257–1,290 | 4,407–4,932 | 3.7–4.2 |
| Repair | about 11 | 752–846 | 2,253–2,646 | 2.0–2.2 |

**The goal is met only behind repair.** Loopback is never full: these gets wait for a core, mostly
behind the other workers. On a loopback limited to 5 Gbit/s, which the bulk does fill, the p99 on 8
cores of a busy machine is:

| The link's queue | Quiet | Restores | Saves | Both | Repair |
|---|---|---|---|---|---|
| Honours priorities, one run | 866 | 1,569 | 1,290 | 1,348 | 1,577 |
| Ignores them, two runs | 694, 715 | 3,121, 6,701 | 22,479, 23,527 | 24,052, 25,231 | 23,658, 26,935 |

Where priorities are ignored, a host rations its own large reads once its small ones wait; without that,
the p99 behind restores was 24,052. It cannot ration what the other hosts pull through the same queue.
[journal/small-behind-large.md](small-behind-large.md) has the commands.

## A local hit

`poolkv-bench local --seconds 1.5`: 24 processes find, lease, view and release a block, and check every
byte of it between two hits, while puts and evictions run. At a86413b on the same VM, in µs, the range
of three runs:

| Block | One hot key, p50 | p99 | Uneven keys, p50 | p99 |
|---|---|---|---|---|
| 4 KiB | 0.17–0.19 | 0.30–0.32 | 0.20–0.21 | 0.35–0.38 |
| 256 KiB | 0.21–0.24 | 0.44–0.48 | 0.95–1.04 | 4.0–4.4 |
| 1 MiB | 0.34–0.37 | 0.70–0.76 | 1.8–2.1 | 6.5–7.0 |
| 8 MiB | 0.80–0.89 | 1.5–1.6 | 6.1–7.1 | 16.1–16.4 |

Every p99 is under 20 µs. A Unix socket's round trip, on the idle machine, took 17–22 at p50 and 51–81
at p99. A twentieth of that p99 is **met on a hot key and for 4 KiB, and missed on uneven keys from
256 KiB up**. There the readers empty the caches and saturate the memory bus, and a hit is a chain of
slow misses: see [journal/local-hit.md](local-hit.md).

With `--rate 2000`, the target's rate, a reader sleeps between hits and is always cold. The p50 is then
1.9 to 4.1 and the p99 7.5 to 17.1, whatever the size.

## Fan-out

`poolkv-bench fanout --rounds 3`: 5,000 threads ask for one cold prefix of 16 MiB at once. The trees are
rebuilt from what each receiver logged, and count the put's own copy. At a86413b on the same VM, three runs:

| Owners | Times that a host received a block | Most copies sent | Most owners on a block's way | ⌈log₂⌉ + 1 | Failed pulls, in 100 | Last reader's wait, ms |
|---|---|---|---|---|---|---|
| 8 | 1 | 2 | 4 | 4 | 0 | 34–42 |
| 32 | 1 | 2 | 6 | 6 | 0 | 52–57 |
| 128 | 1 | 4 | 8 | 8 | 2.6–4.8 | 135–150 |

The leader gives each reader two sources, and names no owner to more than four readers. The bounds hold
unless both of a reader's sources fail, or the shard changes its leader in the middle. A stopped relay
cost about 37 ms. See [journal/fan-out.md](fan-out.md).

Since then [quorum reads](../docs/internals/protocol.md#quorum-reads) may send each holder up to four readers more, whenever a leader is late.
With `--hosts 64 --masters 5 --fault F`, the busiest master fails just before each stampede. At 2d2acc4, one run of three rounds each:

| The master is | Keys that a quorum answered | Asks that holders turned away | Most copies sent | Most owners on the way | Last reader's wait, ms |
|---|---|---|---|---|---|
| Well | not counted | not counted | 6 | 7 | 107–121 |
| Killed | 17,066 | 660 | 7 | 8 | 467–512 |
| Stopped | 25,779 | 914 | 6 | 7 | 439–479 |

The waits are the median round's and the worst's. Every answer was right, no restore came back short, and each host received each block once. The
readers that were turned away waited for the election. **The bound of four copies no longer holds even in calm**, because 5,000 threads on
one machine make leaders late.

With 128 owners at 4ff3424, on a VM of the Milan generation, the last reader waited 116 ms once the owners had opened their links (`--warm-up 42`), and 208 ms in a fleet that
had only just started. At 649951d it was 127 and 142 ms on that VM. 56 and 66 pulls failed, against 152 and 177. That is one run. **Two more broke off**, while the VM's host was
taking its cores, with a put refused as overload: the benchmark's barriers are puts, which it did not yet try again. [journal/stampede.md](stampede.md) has the causes of the wait.

On separate VMs of 2 cores, with a master on one more and without TLS. They are joined by tunnels that
carry 65 to 300 MB/s each, and vary from run to run. Each machine runs
`poolkv-bench fanout --hosts N --host I --socket S --owner-log FILE --name RUN`. A figure is the median
of a run's five rounds:

| Machines | Last reader's wait, ms | On other machines | With each limited to 400 Mbit/s | Most copies sent | Most owners on the way |
|---|---|---|---|---|---|
| 8 | 81, 98, 102 | 209, 225, 191 | 883 | 4 | 4 |
| 16 | 149, 147, 132 | 197, 240, 187 | 1,120 | 3 | 5 |
| 32 | 170, 178, 163 | 234, 222, 223 | 1,240 | 3 | 6 |
| 64 | 220, 245, 229 | 253, 232, 267 | 1,360 | 4 | 7 |

The first column is from 2a89e31 with `NORATION=1`, and the next two from a86413b. **The wait grows like
the logarithm**: a doubling adds about 45 ms in the first, and 120 to 240 ms where each machine's own
link is the limit. The second is nearly flat, probably because one of its first eight machines was slow;
its worst round took 517 ms. Every host received each block once, and no restore came back short.

## Full pools

No run had a refused put or a wrong answer.

### Hits

A p99 counts only if byte hits are at least 0.95 of an ideal global LRU's. These are real clusters on one
busy machine, from `poolkv-bench replay` at 7b8b83e, one run each. "Model" is `poolkv-bench space` with the same
flags. The conversations are Mooncake's `conversation_trace.jsonl`, and the agents are chains of about 150
blocks that were recorded from coding agents.

| Owners | Further flags | Byte hits | Ideal LRU | Ratio | Model | Saved fill |
|---|---|---|---|---|---|---|
| 8 of 512 MiB | conversations, `--block-size 256KiB --load 20` | 21.2% | 17.4% | 1.22 | 1.27 | 97.6% |
| 8 of 512 MiB | agents, `--block-size 256KiB --load 8` | 56.0% | 57.5% | 0.97 | | 92.8% |
| 8 of 512 MiB | the same at `--load 20` (20c2704) | 55.1% | 57.5% | 0.96 | 0.98 | 92.4% |
| 8 of 1 GiB | `--workload chat --workers 24 --load 10 --seed 3` | 79.5% | 80.7% | 0.985 | | 91.7% |
| 8 of 1 GiB | `--workload recency --load 2` | 56.2% | 56.1% | 1.00 | | 95.8% |
| 8 of 512 MiB | `--workload drawn --seed 107 --load 4` | 72.0% | 75.0% | 0.96 | | 92.0% |
| 4 of 256 MiB | `make demo`; its seeds 2 and 3 get 0.98 | 75.0% | 78.2% | 0.96 | 0.96 | 90.6% |
| 48 of 32 MiB | `--workload chat --shrink 16 --workers 2 --load 0.5 --duration 100` | 79.4% | 81.0% | 0.98 | | 91.5% |
| 48 of 32 MiB | conversations, `--block-size 64KiB --workers 2 --load 30` | 24.4% | 23.1% | 1.06 | 1.09 | 95.6% |
| 48 of 32 MiB | agents, `--block-size 32KiB --workers 2 --load 10` | 87.3% | 93.5% | 0.93 | | 72.8% |

So the model is up to 0.05 too hopeful. Only it has run 200 owners. There `chat` and `recency` get 0.99, and 25
staggered copies of the traces get 1.20 for the conversations and 0.93 for the agents.

Of 40 random shapes that played no part in the design (`space --workload drawn --load 5 --seed 101 --seeds 40`),
26 get 0.98 or more, the median is 0.995, and the best is 1.68. The ratio is **below 0.95** in these places:

- **Chains that take a sixth of a pool or more**, mostly of large blocks: five of those shapes, the worst with 0.90,
  and the agents on many small pools.
- **Only large blocks and a low hit rate**: `recency --sizes large --load 2` gets 0.93 in the model. `chat` gets 0.99
  with large blocks, and 0.97 with sizes that are spread evenly or keep changing.
- **Near the knee**, as last measured at 5eabb9d: 0.73 to 0.82 for `chat` at load 20 on 8 owners of 1 GiB. See
  [overload](overload.md).

### Floods

`poolkv-bench flood` sends 5 GB/s of chains that nobody reads into full pools, in three block sizes. At 7b8b83e on
32 quiet cores, one run each:

| Flags | Put of 18 MiB, p99 | With room | Restore, p99 | Without floods | Hits against none | Refused |
|---|---|---|---|---|---|---|
| `--seed 1` | 303 ms | 45 ms | 18.9 ms | 8.8 ms | 0.97 | 0 |
| `--seed 2 --pinned 0.1 --held 0.02` | 311 ms | 53 ms | 20.6 ms | 10.3 ms | 0.96 | 0 |

A flood's own puts are therefore six or seven times slower at p99 than into pools with room, and twice at the median.

### Puts

`poolkv-bench storm` finds the highest rate of puts that 8 empty pools of 2 GiB take, 15.9 to
16.7 GB/s here. Then it puts blocks of odd sizes at a fifth of that rate: on pools that deletes keep
empty, for five turnovers on full ones, through changes of size, and in a burst. At 935582f on 32
quiet cores, in ms, the range of three runs:

| Pools and blocks | Put, p99 | p99.9 | Longest stall on any owner |
|---|---|---|---|
| Empty | 6.7–9.0 | 9.1–12 | 8–13 |
| Full | 7.8–8.6 | 12–13 | 12–14 |
| Then only 256 KiB | 11–13 | 16–21 | 9–12 |
| Then only 8 MiB | 23–25 | 26–34 | 23–27 |
| Then 256 KiB again | 11–13 | 17–21 | 7–14 |
| Mixed, at four times the rate | 166–213 | 176–224 | 9–17 |

Within a run, the p99 on full pools was 0.96 to 1.19 times that on empty ones, and the p99.9 1.07 to
1.33 times. In three other runs values filled 95.5% of the pools, and saved values alone 95.1%.

The burst is near what the machine can do: 41fcb65 had 24–64 ms, but at 70% of this rate.
[The journal](large-after-small.md) compares at equal rates, and has what the 8 MiB row gained
at some cost to the 256 KiB one.

A put into a pool full of pins was refused in 0.3 ms. In one full of leases the first took 123 ms,
since most leases end sooner than that, and the next 0.2 ms (41fcb65). Each succeeded as soon as a block
was given up. The owner waits 3 s only if the masters could still make the room, as after a failover.

The figures on puts are from before [the present design](../docs/internals/space.md). The journal has the designs that lost:
[full pools, again](space.md), [eviction](eviction.md),
[out of turn](out-of-turn.md), [allocation](allocator.md) and
[placement](placement.md).

## The parts

| | |
|---|---|
| Where the cores go | [cpu](cpu.md), [wake-ups](wake-ups.md) |
| Beyond the knee | [overload](overload.md), [one credit for saves](credit.md) |
| A local hit, and a pool of 64 GB | [local-hit](local-hit.md), [pool-memory](pool-memory.md) |
| A remote get | [sending-values](sending-values.md), [striping](striping.md), [small-behind-large](small-behind-large.md) |
| Full pools | [eviction](eviction.md), [allocator](allocator.md) |
| The masters | [scaling](scaling.md) |
