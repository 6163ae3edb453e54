# One leader for a small fleet

**The problem.** On the conversations at 800 requests a second, 8 owners' three masters took 1.6 cores of 7.6, where memcached's whole run takes 3.9.
A restore's lookup took 0.6 ms at p50, and several at p99.

Every figure below is from a few cores of a busy VM, with small blocks, and from one run unless it says otherwise. The same run's CPU time moved
by 15% from one minute to the next, and a p99 by up to twice. 10460156 has the switches and the stopwatches.

## What a lookup waits for

We expected the shard's lock, which the consensus thread holds while it applies, and meant to give each shard lanes and one writer.
So each process stamped a quarter of the lookups in a shared file. These are means, in µs, on the conversations at load 180 and five cores:

| Lookups | In the owner | Until the master reads it | Locks and lookups | Until it is sent | Until the owner takes it |
|---|---|---|---|---|---|
| From p40 to p60 | 143 | 332 | 30 | 14 | 228 |
| From p98 to p99.8 | 255 | 2,583 | 261 | 38 | 1,876 |

**The guess was wrong.** All that happens in the shards is a twentieth of the wait. Nearly all the rest is two wake-ups, each of which may wait for a core, and a chain
waits for the slowest of three masters. Lanes would cure none of that, and a writer thread is one more to wake. They were not built.

## Fewer leaders, or fewer shards

A chain's keys fall into all shards. So each master that leads adds a frame to every lookup, and four frames and three syncs to every save.

| The same load | Cores in all | The masters' | Their switches a second | Lookup p50 / p99, ms | Save p50 / p99, ms |
|---|---|---|---|---|---|
| Three leaders, 48 shards | 3.12 | 1.19 | 13,900 | 0.71 / 5.0 | 15 / 46 |
| **One leader, 48 shards** | 2.37 | 0.74 | 5,500 | 0.57 / 3.5 | 15 / 44 |
| One leader, 10 shards | 2.60 | 0.75 | 7,900 | 0.69 / 6.2 | 11 / 38 |
| One leader, one shard | 2.35 | 0.74 | 13,300 | 0.58 / 5.5 | 7.9 / 28 |
| 10 shards, and no apply thread | 2.64 | 0.76 | 7,900 | 0.69 / 4.8 | 12 / 39 |
| 48 shards, and a consensus thread that never takes a running thread's core | 2.38 | 0.72 | 5,100 | 0.68 / 5.0 | 18 / 52 |

Two more runs of the second row gave the masters 0.68 and 0.83 cores, and lookups a p99 of 2.9 and 5.9 ms. So the gain in cores and switches is clear, and
that in the tail is not. On `chat`, whose saves are short, the masters went from 0.85 and 1.09 cores to 0.69 and 0.64.

**The choice.** The root gathers all shards on one master while the fleet has fewer than 32 owners. That is a matter of placement alone, so it needs no
new message or rule, and 0.1's masters follow it. It goes by the owners and not by the load, since a move costs every owner its grants, which an
overload can least afford. The number is an estimate of what two cores serve.

The shards stay at 48. Fewer make saves faster but no cheaper, their number is fixed before anybody knows the fleet's size, and we did not measure what
five times the traffic on each lock does at 600 hosts.

## What one leader cost

**Slower saves.** Rounds are paced by their entries, and one master now has all of them. On `chat` a save's p99 was 12 and 14 ms, against 4.5 and 11 with three
leaders. A third of the gap for each entry made that 7.2, but cost 0.19 cores on the conversations, for nothing. So instead a round's first entries are free, one
for each twelve shards that the master leads. That gives 6.4 ms on `chat`, for 0.2 cores there, and leaves the conversations as they were. Twice as many were no better.

**Restores that waited for an election.** With the leader gone nothing can be evicted, and saves filled the pools. These are restores by views on `chat`, as
the p99 and p99.9 after the fault over the calm p99. The pools hold as many seconds of traffic as those of `under_faults.py`, but a third as many blocks.

| | The leader is killed | It is stopped | Stopped, with pools of the full number of blocks |
|---|---|---|---|
| Five leaders | 0.9, 1.5 | 1.0, 2.0 | |
| One | 22, 39 | | |
| And the write window shuts while no shard answers | 0.9, 1.5 | 21, 42 | 1.5, 17 |
| And writes that had passed it take no room | | 9.8, 34 and 2.0, 21 | 1.4, 3.8 |
| **Kept:** they take none of the headroom, so that an empty pool refuses nothing | | | 2.4, 42 |

With the last row's pools, a killed leader gave 2.1 and 4.3 times a calm p99 of 3 ms. **So the aim of 1.5 and 5 is missed,** and where the leader hangs, a few restores wait 200 ms. A stopped leader is noticed only after
30 ms, by when saves have had half of the headroom. A restore that needs more than the rest probably waits for that, though we did not trace one. Direct reads need no room.

All of an owner's keys now need quorum reads until the election, and not a fifth. So a small fleet's budget for them is five times as large.

**An earlier overload.** One master is full at a third of the load of three. The simulator's overload, which is sized for a leader on each shard, asks up to 7.5 times what
it can serve, and [cost a lease](load-shedding.md#refusals-take-time-too).

## Smaller steps

| | Before | After | |
|---|---|---|---|
| Flat tables for an owner's lookups (e73ae311): its CPU for a `match` of 16,000 keys, of which it asks for 6,000; ms, medians of 101 in turn | 7.3 | 5.6 | kept |
| One hold of a shard's lock for a frame's requests to it (b4fb4494): the masters' CPU for that `match` | 5.9 | 6.0 | reverted |
| The same: three link threads' cores under `control`, over its owners' cores, three runs | 0.68, 0.66, 0.64 | 0.70, 0.60, 0.74 | |

That `match` went from 11.8 to 10.2 ms. One message for a chain was not built: lookups are 3% of an owner's main thread on the conversations, and all
requests together 6% of the masters' time. The masters' profile is otherwise flat, with 23% in etcd's Raft and 10% each in applying and in the log.

`poolkv-bench control` now restores by hints. Real owners that copy asked for 22.2 probes and 0.6 grants for each request of 25 keys, and its own ask for 25.7 and 2.1.

## What is left for large fleets

Nothing here was run at 600 hosts' rate. These are not built:

- Lanes with one writer for each shard, their model, and the removal of the limiters that they would leave idle.
- Snapshots that copy no pages.
- One message for a chain, and one `Hurry` for a shard.
- A failover after which owners do not look up all their copies.
- Fewer shards for new fleets, and the masters' cores in the chart.

## Why it is not the default

It was, from `8f3f8f3c` on. Then [the independent check](independent-check.md) found that floods moved all 48 shards, in three runs of three (bug 186).
With the changes for overworked leaders, at `2da56d0c`, two runs broke no rule. But in each, floods still moved all shards, and all five owners lost their leases.
So the masters share the lead again, unless `--spread-from` says otherwise.
