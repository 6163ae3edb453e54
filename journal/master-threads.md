# A master's threads

**The problem.** One thread did all of a master's work, so 600 hosts needed 48 masters, each shard on three of
them. Two failures could then stop a shard, and a restore asked a third of the masters, each with a frame of its
own. Five masters with every shard survive any two failures, but at a quarter of the target's rate their five
threads were saturated, and a lookup took 48 ms at p50.

Unless they say otherwise, figures are from `poolkv-bench control --owners 600 --masters 5` with 2 to 4 million
keys, one run of 3 to 5 s each, on a VM with 32 virtual cores of an EPYC of the Milan generation. The masters and the
synthetic owners share those cores. A lookup's time is that of its whole chain. [journal/scaling.md](scaling.md)
has the final figures.

## How to divide the work

| | Why, or why not |
|---|---|
| A link from each owner to each thread, and no locks | It multiplies the frames, which are the largest cost. It is the 48 masters again. |
| Link threads that pass each request to its shard's thread | Two more wake-ups for every lookup. |
| Link threads that lock the shard, and several consensus nodes with a log each | The number of nodes would be part of the disk's format and of the wire between masters, and each would have its own syncs and frames. Not built. |
| **Link threads that lock the shard, one consensus node, and apply threads** | Nothing outside the process knows how many threads it has. |

**Wrong guess: that one thread could both run Raft and apply.** We allowed 0.6 µs for a command. It took 2 µs, all
told, and the thread was saturated at three quarters of the target. Nearly all of that is applying, not Raft, so
that is what moved. It was easy because quorum reads already made a replica track the keys that it has appended
and not applied: an entry that waits for an apply thread is simply one of those. A leader must finish before it tells
a follower of the commit, but it tells only with its next entry, some milliseconds later, so it seldom waits.

**Time under a lock.** A thread reads the clock and then waits for the lock. Reading the code showed two ways in
which an old time was unsafe: a postponed renewal could shorten a lease that a link thread had since extended, and
a fence could be timed from before the last renewal. Each shard now keeps the latest time that it has been told.
`ThreadsTest` fails without that.

Link threads go by the leader's lease as it stood at the last round, so a review asked when that lease can shrink. It
found an older fault: a lone voter's lease has no end, and it kept that lease until the next beat after a second voter
was added. A leader that stalled just then would have woken sure of its place. The lease is now worked out again whenever an entry is applied.

## Rounds

An entry costs about 200 µs on its five replicas together, however few commands it has. With no limit, five masters
took 4.4 cores for 10,000 puts a second. [An earlier trial](wake-ups.md) kept all rounds apart, and was dropped since a
small fleet's saves paid for it. Now only the entries are rationed, to 2,000 a second on each master after a burst of
64. A small fleet never reaches that, and a large one's rounds come 5 ms apart.

| Entries a second allowed | Consensus threads' cores, all five masters |
|---|---|
| 4,000, at a twentieth of the rate | 4.1 |
| 2,000, at half the rate, with applying moved out | 2.8 |

## Wrong guess: 7 µs for a frame

On this VM a frame costs about 35 µs, at its two ends together: 24 in the kernel, of which waking the reader is a
fifth, and 10 in OpenSSL 3.0. A chain of 16 keys asks 4.35 of the five masters. So at half the rate the frames alone
take half of the machine, and all our own code for lookups a fifth.

Decisions and revocations were a third of the masters' frames. When at least 48 owners have spoken to a link thread within
20 ms, it now lets those ride with the link's next answer. A small fleet is never that crowded.

| Half the rate | Frames from the masters | Link threads' cores | Lookup p50, p99 | Put p50, p99 |
|---|---|---|---|---|
| Sent at once | 301,000 | 11.2 | 13.7, 69 ms | 23, 74 ms |
| **Riding** | 198,000 | 10.5 | 10.8, 46 ms | 32, 71 ms |

## Memory under the lock

Past the knee, link threads spent a fifth of their time spinning for shard locks. The holders were prefetching, and in a VM a
prefetch itself waits for two levels of page tables. So the address is now found under the lock and prefetched outside it.
A page of records is one allocation, where it was three, and a grant is forgotten without looking for its record.

## Who takes whose core

Past the knee, 15% of the machine stood idle while lookups waited for 300 ms. A thread that is woken often lands on its waker's
core and takes it. If the waker holds one of the master's ten shard locks, every other link thread soon waits for it. Link threads had
asked for short time slices, which makes that likelier. These runs have three link threads in each master, and no quorum reads:

| | Half the rate: lookup p50, p99 | Full rate: lookups served, refused | Its p50 |
|---|---|---|---|
| Short slices, before the changes above | 7.0, 41 ms | 1,001,000, 209,000 (with five threads) | 320 ms |
| Ordinary slices; the synthetic owners on cores of their own | 3.3, 27 ms | 1,148,000, 48,000 | 141 ms |
| The same, and link threads never preempt (`SCHED_BATCH`) | 2.9, 17 ms | 1,194,000, 1,500 | 88 ms |
| Never preempting, but all cores shared | 4.3, 19 ms | 1,145,000, 1,000 | 106 ms |
| Ordinary slices, and both sides poll before they sleep | 2.8, 15 ms | 1,122,000, 69,000 | 152 ms |
| Two link threads and more cores for the owners | 6.0, 16 ms | 1,130,000, 60,000 | 139 ms |

So a crowded link thread never preempts, and polls for 100 µs. A quiet one keeps its short slices and sleeps at once, since a small
fleet's lookup should not wait for a busy core. Polling cost 0.7 cores in all, and its gain is within the noise of single runs. We
kept it because it spares a wake-up where a master has cores of its own, which this machine cannot show.

## Tried and not taken: one master leads everything

With all 48 leaders on one master a chain is one frame and not 4.35. At half the rate the frames fell from 430,000 a second to
147,000, the whole machine's use from 26 cores to 18, and a lookup's p50 from 2.9 to 0.65 ms. But that run had elections, and at the full
rate they never ended and only 39% of the puts were served. We suspect the one consensus thread, which finishes applying each shard
that it leads before it proposes. A failure would also stop all writes and not a fifth. The trial was one line in the shard map, and was
not committed. It is the most promising next step, perhaps with two leaders in five.

## What was removed

- **Frame pacing** (`LinkPace`, `Pace`, the outbox's gaps). An overloaded link thread reads several frames of a link at once and answers them as one,
  so its own frames still fall by themselves: to 81,000 a second at the full rate, from 218,000 at half. The owners' frames do not,
  which costs a saturated machine some throughput. We did not measure by how much.
- **The two lines of requests and their turns.** Requests are served as they are read. What is left of admission is a count of reads in
  each round, and the age of a shard's oldest unproposed write.
- **The lag and the owners' delays.** See [slow masters](slow-masters.md).
- **A second epoll that favoured Raft's links**, which now have a thread to themselves.

The followers' longer patience on a starved machine and after late beats stays. It answers stalls of the machine and the network, which
threads do not change, and `NodeTest.StarvedMastersKeepTheirLeaders` covers the first.

## ThreadSanitizer

We expected to need a stand-in for the Go archive. None is needed: built with `CGO_CFLAGS=-fsanitize=thread`, cgo tells the sanitizer
about its calls. Only the consensus thread ever calls Go, so those calls order nothing between our threads, and hide no race.

## Wrong answers that were the benchmark's

A starved run that lost two masters reported 58 wrong answers and 170 leaked keys. In a second run, all 234 that came from leaders were of
values that the ledger took for evicted, with the right id and other holders, and exactly 234 keys had leaked. The starved owners had been
called silent, and repairs had moved their copies. An old holder's `Evict` is then answered `Released`, which the ledger took for the end of the
value. It now counts such a key as doubtful, and the same run, with 1,402 repairs, had no wrong answer and no leak.
