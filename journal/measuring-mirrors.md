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
