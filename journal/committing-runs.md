# Committing runs of blocks

**A run is one message and one command, and means exactly its blocks' single messages.** That changes no rule of the
protocol, and no stored record. With a new pace for frames and ten shards, a commit's p99 at 600 hosts was 36 ms in one quiet run, against 0.3's 88.
**The masters' cores did not fall as hoped**: the aim was 8, and these changes alone leave them near 0.3's 12.8, with the
mirrors' feed added.

## The problem

At 600 hosts and 300,000 puts a second, release 0.3's five masters took 12.8 cores without any lookup. That is 43 µs a
put, where a bare table and bare frames would need about 3. A put took 2.9 messages in and 5.6 out.

| µs | |
|---|---|
| 9.9 | Frames |
| 9.7 | Applying, on five replicas |
| 7.6 | Switches and allocation |
| 5.8 | Messages, notices and revocations |
| 5.8 | Raft |
| 4.3 | Snapshots, the log, tombstones and events |

A rough trial tried each lever alone, in three short runs on 32 cores. It had no mirrors, snapshots of runs, grants, pins
or repairs, and it evicted only whole runs.

| | Cores | Commit p50, p99, ms |
|---|---|---|
| 0.3 | 12.8 | 62, 108 |
| Runs, with all lookups left to the writers | 9.4 | 58, 93 |
| One leader | 10.3 | 62, 102 |
| Three replicas | 10.6 | 54, 89 |
| Ten shards | 11.6 | 54, 88 |
| Everything waits longer | 12.2 | 146, 286 |
| Only what nobody awaits waits longer | 13.8 | 96, 227 |
| Runs, ten shards, a new pace, and no events or lanes | 7.5 | 14, 22 |
| That, with plain keys | 14.6 | 32, 130 |

Batches on followers, evictions without tombstones, and napping link threads gave nothing.

## What a run is

| Option | Verdict |
|---|---|
| A run has one id, one record and one tombstone, and is refused if any key is known, as in the trial | Least work for each block. But a block has its id before its holders are known, and its second holder may abort it alone. A refused run must then go singly under the same ids, and one that was applied may be sent again in part. So each block needs its own decision anyway. Not built. |
| Blocks keep their ids, and a run has one tombstone and one debt of revocation | A key could be under two tombstones, and a pin or a grant would split the debt. The table [got its bytes by packing](table-of-runs.md), and has no way from a run to its keys. Not built. |
| **A run is only an encoding** | Chosen. The writer expands the command, and applies each block as before. The leader gathers its answers into runs again. |

So no run is refused, any grouping may be sent again after a failover, and a lone put takes the same path as a block.
Ids are a first one and a mask, since a slow or refused block leaves a hole. An eviction carries its keys. A `RevokeRun`
counts as one revocation for each block: to count it as one would have saved a few bytes of debts, for a second rule.

The only new rules are about the order of gathered answers. [runs.pml](../spec/runs.pml) checks five.

One thread, with 600 leases, two mirrors and 300,000 keys, takes this for a put and its eviction. The machine was busy, so
only the ratios count.

| | Leader, µs | Follower, µs |
|---|---|---|
| Single messages | 6.7 | 1.7 |
| Puts in runs of six, and evictions in runs of three | 4.0 | 1.4 |
| And prefetching for the feed, the answers and the confirmations | 9% less | The same |

## The pace

A crowded master's writes used to wait up to 20 ms for a lookup's frame, and their answers up to 40. Mirrors took those
lookups away, so the writes waited in vain.

| Option | Verdict |
|---|---|
| Wait 2 ms, and answer at once, as in the trial | Plain keys then take 14.6 cores and not 12.8, since each put has a frame. |
| Runs go at once, and single puts wait | Not built. Many tagged saves have one block, and they would be the p99. |
| Wait only if the link's last frame was within 20 ms | Not built. By reckoning a third of the runs would wait. |
| **A token bucket for each link and direction: 40 frames a second, in bursts of 16** | Chosen. Tagged keys need about 25, and plain ones are gathered as before. |

Evictions, revocations and confirmations ride with other frames for up to 160 ms. An owner that is short of room says
`Hurry`. Rounds are 8 ms apart, and up to 16 if they are large. A ride of over 200 ms would always meet a renewal, which should
spare frames at 2,000 hosts. That was not measured.

**Wrong guesses.** To hand the lanes over once, just before each round, should have halved the writers' turns. It gained
nothing that showed, and neither did rounds 12 ms apart: 13.2 cores, and a p99 of 55 ms. And at first renewals counted
towards a crowd, so 600 idle links on one thread kept it crowded, and a commit took 5.2 ms.

## What it came to

One run each of `poolkv-bench control`, before the table and the leader were last tuned, with 600 hosts, ten shards, three million keys, mirrors, and 3% of the lookups. Up
to 6 cores were stolen. Puts came in runs of 5.5, and evictions in runs of 2.4. No answer was wrong.

| | Puts a second | Commit p50, p99, ms | Cores (writers, links) |
|---|---|---|---|
| The quietest run | 299,000, none refused | 14, 36 | 12.7 (5.9, 4.8) |
| Three more | 278,000 to 302,000 | 17 to 59, 58 to 470 | 12.8 to 13.5 |
| 48 shards | 269,000 | | 14.0 (7.0, 4.9) |
| Plain keys | 257,000 | 112, 439 | 13.4 (5.8, 5.7) |
| Half of the keys in one shard | 214,000. That shard's one writer carries about 80,000. | | |
| 2,000 hosts | 255,000 | | 15.6 (5.5, 8.2) |

Two million undecided placements were all decided 4.6 s after their leader's death.

Two costs are left. The writers take twice what one warm thread does, mostly in cache misses for each key on each replica.
And a host that sends each master 17 runs a second shares few frames, whatever the pace.

## What stays

The plan was to delete the link threads' reading, with its stripes, sessions and laps, now that mirrors answer. But a
fleet has no mirrors until its upgrade is finished, or while they load. Without mirrors and with only the writers answering,
a lookup's p50 was 123 ms and not 19, and the fleet made 206,000 puts and not 241,000. So all of that stays.
