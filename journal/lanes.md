# Link threads that only read

**The problem.** At 600 hosts' rate five masters refused a quarter of the saves, and a lookup's p99 was 250 ms. Every request took its shard's lock, and dragged that lock, the leases, the grants and
three links' queues from core to core. The consensus thread did every shard's chores and waited for its entries, so link threads were given a lower priority to protect it. Starved masters then
answered their owners too late ([bug 43](bugs/43-groups-go-round.md)).

**The choice** is in [architecture.md](../src/master/README.md#a-masters-threads). A lane is only a short cut: whatever a link thread cannot answer goes to the writer, which runs the leader's code as it was.

## Decided by argument

| | Chosen | Not chosen, and why |
|---|---|---|
| Notices | A buffer in each lane | One for each link thread. Then the lane's lock would not order them with the answers. |
| Named stripes | Copied into each lane as the writer passes | Shared atomics. They spare no cache miss, and need a proof of their own. |
| Leases | The writer keeps them, and a link thread has a copy that it may extend | Kept in the lanes. Every revocation would then read another core's table. |
| Quorum reads | The writer votes, and a link thread takes its turn if it is free | In the lanes. Followers would have to name stripes, and to decode each entry twice. |
| Status | The writer makes a report when asked, and the answer waits for it | The shard's lock. A starved writer would hold up the heartbeats. |
| A small fleet's requests | Its one link thread takes the writer's turn | A wake-up for each, which [costs more than the work](one-leader.md). |

## At the full rate

`poolkv-bench control --owners 600 --masters 5`, with 2 million keys, on a quiet VM with 32 cores. The masters have 19, and the synthetic owners fill the other 13. Lanes are at 36d86047, before
chains were asked in one message. **Each row is one run** of 5 or 10 s. [scaling.md](scaling.md) has the final figures.

| | Saves refused | Lookup p50, p99, ms | The masters' cores: links, writers, consensus |
|---|---|---|---|
| Before (58c6b336) | 26% | 81, 250 | 9.1, 2.7, 2.7 |
| Lanes | 28% | 83, 250 | 9.8, 5.2, 2.0 |
| With 10 shards | 17%, 20% | 81, 274; 87, 320 | 9.4, 5.2, 1.5 |
| And two link threads for each master | none, but the owners fell a second behind | 34, 1,021 | 9.6, 4.7, 1.8 |
| 10 shards at half the rate | none to speak of | 20, 107 | 9.9, 3.9, 2.2 |
| One leader of 48 shards, before | 87%, and 12% of the lookups | | 9.9 for the links |
| One leader of 8 shards, with lanes | 7%, 34% | 9, 76; 13, 167 | 6.5, 5.8, 1.4 |

**Wrong guess: that the locks were the limit.** With five leaders, lanes by themselves gained nothing. The link threads use as many cores at half the rate as at the full one, and their profile is the kernel's TCP and its wake-ups.
Frames are the cost. Only with one leader, where a chain is one frame, did the lock show, and there lanes gain much.

Five leaders stay the default, since on separate machines one leader's network was full, and it lost 48,000 leases.

## Later steps

None of these was measured by itself on the quiet VM.

| | What showed it |
|---|---|
| A shard's window of proposals is 6 MiB over the number of shards, and not 128 KiB | With 8 shards a put took 680 ms while no thread was full. |
| `Settle` names no stripe | It erased thousands of tombstones, and so closed the whole table ten times a second. |
| A link thread waits about 100 µs for a named stripe | By our estimate up to a quarter of the chains meet one, and a detour by the writer costs two wake-ups and a frame. |
| A link's queue has no lock, and a lookup asks a bitmap in place of the roster | They were a quarter of a starved link thread's profile. |
| Saves are shed from a lap of 90 ms, and not 50 | Threads that kept up, by answering more with each frame, refused a sixth of the saves. |

A fifth of the fleet on five cores of a busy VM was too noisy to choose by: the same settings gave a p99 of 125 to 170 ms. So these were left as they were: owners that gather frames for a whole round trip or up to
256 messages (92 to 214 ms), link threads that never poll (293 ms, one run), and writers that never take a running thread's core (164 ms, one run).

## Starved masters

Three masters, each on one core beside busy loops, under 300 owners for 15 s. The figure is the fewest of the 900 links that were being answered in time. One run each, and each row adds to the last.

| | 12 loops | 16 | 20 |
|---|---|---|---|
| Lanes, with link threads at the usual priority | 886, 894 | | none, and 25 leaders changed |
| A check-in's answer leaves in the midst of a round | | 872 | |
| Stalls that recur in a lap count as its length | | 900 | 444 |

A lap had counted at most 25 ms for a frame, since shedding cures no stall. But a starved thread is off its core for longer than that again and again, and its laps took twice as long as it believed.
The last row forgave one stall in a lap. Now two are.

**What is left.** Bug 43's test, which has 12 loops for 40 s, passed only six times of ten on a busy VM. With five masters and 32 busy loops on one core, the consensus threads stand still for about 200 ms at a time. A heartbeat and its answer then outlast the leader's lease, and owners lose theirs,
though no leader changes. With 4 and 12 loops none does. We guessed that whole rounds of entries made those stalls, and let one shard propose at a time while a lease was short (a2416046). It changed nothing, and was reverted.

## A small fleet

The conversations, with small blocks, 8 owners and five cores of a busy VM, twice in turn. The later build has other changes too.

| | The masters' cores | The owners' | Restore p99, ms | Save p50, ms |
|---|---|---|---|---|
| Before | 1.06, 1.29 | 0.84, 1.03 | 8.9, 9.9 | 12, 14 |
| Now | 1.12, 1.45 | 0.84, 1.11 | 8.0, 11.8 | 10, 17 |

So the masters cost about a twentieth more. We put that down to the writer's wake-up for each commit, which the consensus thread used to apply itself if it was small.

## Limiters that went

The link threads' lower priority, and the consensus thread's applying of whatever was under 1 KiB or over 256 KiB. The lap's limits stay: a lookup still waits in its socket, where no lane can see it.

## What the checks found

- ThreadSanitizer objected to the order in which a link thread locked its lanes. No other thread could have taken two of them, but they are now locked in the order of their shards.
- `poolkv-sim --overload` lost a lease on 2 seeds of 100, since a master did not count a quorum's question as refused if it had no replica of the shard, and was charged for serving it.
- The simulator catches the lack of rules 2, 3 and 5 within some dozens of seeds. It missed 1, 4 and 6 in 45 s each, so `LanesTest` moves a writer step by step for those.
