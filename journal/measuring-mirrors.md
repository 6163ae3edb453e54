# Measuring mirrors at 600 hosts on one machine

**The problem.** The aims for mirrors hold at 600 hosts' load, which only synthetic owners can make on one machine. Those have no data port. So leaders
would have named them as mirrors and passed them over one by one, for ever. And a real owner among them reaches under a quarter of its peers, calls itself
[cut off](cut-off-owners.md), and offers its copies to owners that cannot take them.

## Who the mirrors are

| Option | Why not, or why |
|---|---|
| Each synthetic owner gets a transport and a mirror's tables | It needs no change to the product. But by our count the transports and their links take nearly all of a process's 20,000 descriptors at 600 owners, and far more at 2,000. The answers would also come from a process full of load, with no owner's core around them. Not built. |
| Synthetic owners say that they are cut off, which is true | No leader enlists those. But their copies then count as missing, and repairs begin after a minute. Not built. |
| They register as `cache_only` | Real owners leave those alone, but the shards move every value off them. Not built. |
| **Real owners are the mirrors** | It costs the product two words: `Fill::declines_tables`, and an empty address for an owner without a data port. |

There is one real owner for each 25 synthetic ones. So at 600 hosts a mirror has four shards and not one, and with a quarter of the lookups it gets the questions of one.

## Figures

One run each, on 32 cores. Waits are p50/p99 in ms.

| Eight real hosts, at `755700cf` | Restores' p99, of calm's | Hits | No master |
|---|---|---|---|
| `chat`, no fault | 1.08 | 0.994 of calm's | about 80% |
| All masters stutter | 1.17 | 0.988 | |
| A leader is killed | 1.09 | 0.992 | |
| An owner is killed | 1.08 | 0.944 | |
| Agents | | 1.002 of LRU's | 93.2% |
| Conversations | | 1.189 | 99.5% |

| The real host among 600, 17 million keys | `match` | 256 KiB | 1 MiB | 16,000 keys | Bare round trip | No master |
|---|---|---|---|---|---|---|
| Writes only, 295,000 a second, at `755700cf` | 0.96/6.8 | 1.2/8.6 | 2.0/9.3 | 24/29 | 0.05/0.77 | 99.9% |
| With a quarter of the lookups | 5.8/39 | 8.5/66 | 251/431 | 51/148 | 0.12/1.7 | 78% |
| The same at `c01107c4`, with 4.7 cores stolen | 18/45 | 2,290/3,550 | 2,070/3,150 | 57/107 | 0.13/5.2 | 99.9% |

**No aim of these is met.** On that last machine two runs with only the writes did not end within 170 s. In the run that did, the real owners' threads ran
for 5.5 cores' time and waited for a core for 13, and three quarters of a read's time was its wait for the reader's owner. So it measured the ten cores that the
host shares with 23 other mirrors. The next step is to give the host and its workers cores of their own.

## Three runs at `a3d1beaf`

Each run is `python3 -m bench.mirror_targets`, on encrypted links and 32 virtual cores. None had a wrong answer. "Waited" is how long those cores waited for
their host's (`vcpu_wait_s`). **That spoils run 1, and the first two cases of run 2:** their ratios compare noise with noise, also where they look good.

| Eight real hosts | Aim | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Waited, of the run's seconds | | 813 of 124 | 374 of 111 | 1.2 of 107 |
| Restores' p99 over calm's, no fault | | 192/41 = 4.69 | 370/332 = 1.11 | 10.8/9.08 = 1.19 |
| All masters stutter | 1.25 | 169/299 = 0.57 | 12.3/58.3 = 0.21 | 11.8/9.6 = 1.23 |
| A leader is killed | 1.25 | 45.7/10.6 = **4.32** | 9.8/9.47 = 1.03 | 11.4/9.34 = 1.22 |
| A mirror is killed | 1.25 | 226/469 = 0.48 | 9.01/8.81 = 1.02 | 9.08/9.08 = 1.00 |
| No master in those four, % | 99 | **96.75, 90.13, 98.56, 83.26** | **83.85, 98.31**, 99.76, **93.70** | 99.82, 99.89, 99.80, **93.65** |
| Hits in those four, of calm's | | 0.974, 1.036, 0.985, 0.980 | 0.851, 1.000, 0.990, 0.945 | 0.993, 0.989, 0.994, 0.949 |
| Agents: no master, % | 99 | **92.21** | 99.31 | 99.47 |
| Hits, of LRU's | 0.99 of 0.3's | **0.917** | 1.012 | 1.007 |
| Restore p50/p99 | | 11.3/222 | 5.88/17 | 5.95/19.1 |
| Conversations: no master, % | 99 | 99.21 | 99.72 | 99.91 |
| Hits, of LRU's | 0.99 of 0.3's | 1.183 | 1.194 | 1.189 |
| Restore p50/p99 | | 3.92/15.4 | 1.76/7.42 | 1.84/7.49 |

Release 0.3 was not run beside these, so `fanout` and `flood` were not compared. Its own results page, from plain links, gives hits of 1.00 and 1.17.

Only one of three runs of `host-killed-leader` ended: it took 89 s and waited 2.6. One was stopped at 170 s, having waited 873. The other was stopped at
102 s, when the time for measuring was up, having waited 146. In the one that ended, the masters took 289,000 puts a second and refused 4,530.

| The real host among 600 | Aim for p99 | p50/p99 | Bare |
|---|---|---|---|
| `match`, beside blocks of 256 KiB | 1 | **0.834/5.39** | 0.051/0.686 |
| `match`, beside blocks of 1 MiB | 1 | **1.03/3.53** | 0.051/0.829 |
| 256 KiB | 1 | **1.01/23.1** | 0.159/0.838 |
| 1 MiB | 1 | **1.59/4.54** | 0.433/1.49 |
| `match` of 16,000 keys | 10 | **26.1/48.3** | |
| 256 KiB, after the leader is killed | 1.25 of calm's | 1.04/3.45 | |
| `match`, then | 1.25 of calm's | 0.952/3.35 | |
| Evictions: calm; moved shards; others | | 128/362; 87.3/732; 85.2/203 | |

At least 99.93% of its reads asked no master, all were hits, and no `match` was short. 34 of its saves failed, and the longest time without a save was 0.57 s.
The synthetic owners' puts took 141/355.

**With the lookups too, saves got worse.** In three rounds at `27873c63`, `control` made only 150,000, 155,000 and 127,000 of
its 300,000 puts a second, with 175,000, 159,000 and 186,000 refusals (waited: 42, 4.1 and 203 s). Release 0.3's page has 300,000 and 72, and one run at
`529e4807` had 297,000 and 6,557. The masters now use 8.6 cores, and then used 16 or 17. We guessed that the mirrors were short of cores, and that puts awaited them.
That was wrong: [the leaders were shedding](measuring-runs.md#why-saves-were-refused).

## What the figures leave out

- A real owner has 23 peers, and not 599, so its links are all warm.
- The synthetic owners of one thread share their links to the mirrors. A mirror has some ten askers' links and not 600, and sees some questions in a batch.
- Leaders pass uses on to synthetic holders, which do nothing with them.
- The real host's gets are single blocks with no `match` before them, which is the worst case for the lookup's share.

## Wrong guesses

- *A value is absent once its evictor has been told.* The evictor and the mirrors are told at once, so a mirror may still have it, and rightly: no client has been
  answered. The checker allows that for one lease after an eviction, and never after a delete or an overwrite.
- *`match` asks no master.* An exact one does, for each key that is missing, and exact is the default. The first run had 89% of reads without a master, and
  a ninth of its reads are matches. Engines match inexactly.
- *The real host's workers can be threads of the benchmark.* The forks that made the masters stutter then had all their buffers fault, and a block took 862 ms
  at the median, with no master asked. They now have a process of their own, and a throttle is a thread.
- *32 cores can carry the lookups too.* With a quarter of them the masters' and the synthetic owners' cores were full, 14,000 saves a second were refused,
  and a `match` took 5.8/39 ms. So the main case has only the writes.
