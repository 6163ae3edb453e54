# Runs on real owners

**The problem.** The masters now take a run of blocks as one message and one command. Real owners had to make such runs without tying their blocks' fates together.
We hoped for a quarter more bytes for a core on the conversations, and for shorter saves. **Both aims are missed by far: runs pay on a busy master, and eight owners do not make one.**

## Where the blocks are joined

| Option | Verdict |
|---|---|
| A put of many blocks, with one timeout, one set of targets and one outcome | Not built. A block can be refused, slow, taken or damaged by itself, so every state would need a way to split a run. |
| The writer holds a stored block for its neighbours | Not needed. A holder already answers a run's pulls together. |
| **Every block stays a put, and `ShardWrites` joins those that are ready as the links are flushed** | Chosen. A run means just its blocks' messages, so retries, fences and timeouts are as they were. |

Victims are still chosen one by one. `EvictionBatch` sorts those of one poll by shard and id, and joins what fits.
A shard's window now counts a message as 16 and each further block as 1, so it holds 64 single writes as before, or 13 full runs.

On the conversations a put's message has 11.6 blocks, and an eviction's 2.7. A put's has 16 on the agents, and 2 on `chat`.

## A wrong guess: runs alone made the masters dearer

`conversations-fast` on a VM with 32 EPYC cores, with 5,500 requests. These are single runs from a spell with no stolen time. The switches and `bench/save_trials.py` are in [a patch](saving-runs.patch) for 56f396b3.

| | Rounds; entries for a save | The masters' cores | All cores | Save p50, p99, ms | Restore p99 |
|---|---|---|---|---|---|
| Single messages | 1.6; 6.7 | 2.60 | 11.4 | 10.3, 54 | 7.1 |
| Runs | 2.9; 8.2 | 3.00 | 11.7 | 9.7, 51 | 7.5 |
| Runs, with 10 shards | 3.0; 5.6 | 2.77 | 11.6 | 9.7, 49 | 7.0 |
| Runs, and a tail's handicap in steps of 8 blocks | 2.8; 6.2 | 2.83 | 11.4 | 9.4, 48 | 7.1 |
| In steps of 64 | 2.6; 5.2 | 2.77, 2.72 | 11.6, 11.2 | 9.7, 51; 9.4, 48 | 7.3, 6.9 |
| That, and `Hurry` at half of the headroom | 2.1; 5.0 | 2.54 | 11.1 | 9.6, 48 | 7.1 |
| That step, and 2 ms between rounds for each entry | 1.7; 4.8 | 2.36 | 10.8 | 9.8, 50 | 7.2 |
| That step, and no pace for rounds that a caller waits for | 2.6; 5.2 | 2.71 | 11.2 | 9.5, 48 | 7.5 |
| That step, and twice the credit | 2.6; 5.2 | 2.70 | 11.3 | 9.1, 37 | 7.3 |
| That step, and more links for a second copy | 2.6; 5.4 | 2.85 | 12.4 | 8.6, 39 | 7.6 |
| That step, and windows of 2 MiB | 3.7; 7.0 | 3.40 | 13.0 | 9.2, 48 | 7.1 |

A small fleet's masters pay for rounds, and hardly for commands. Rounds were paced by their commands, and a run is one, so nearly every `Hurry` got a round of its own.
**Hurried rounds now go by blocks,** as they did in effect before. Rounds that a caller waits for go by commands. A flat 2 ms for each entry would gain a little more here, but a writer of large values would then wait up to 8 ms for room.

**Most entries are evictions.** A chain's tail counts as 150 ms older than its head, so all chains that were saved within that time go together, a block or two from each shard.
Steps in that handicap double an eviction's run, and take 5% from the masters, which is 1% of all. They were left out: they give up the order within a chain, and a host at the target's rate saves a sixth as many chains in that time.

More links and more credit shorten the slowest saves by a fifth. The first costs a tenth of all cores, and the second [slows restores in a burst](runs.md#what-was-not). Neither was kept.

## All together

edbd7458 and 56f396b3 in turn, four runs each, on such a VM, with sealed links. No answer was wrong and no save refused. The host stole over 8 s in the two runs with a star, and under 3 s in the others.

| | GB a core-second | Save p50, ms | Restore p99, ms | Hits, of an ideal LRU's |
|---|---|---|---|---|
| Conversations, before | 0.085, 0.086, 0.082, 0.083 | 10.1, 9.8, 10.5, 9.7 | 7.0, 6.5, 6.9, 6.7 | 1.18, 1.20, 1.19, 1.20 |
| After | 0.084, 0.081, 0.083, 0.085 | 9.9, 10.1, 9.8, 9.7 | 6.7, 6.5, 6.5, 6.5 | 1.18, 1.15, 1.15, 1.18 |
| With plain keys, before | 0.076, 0.074, 0.069\*, 0.076 | 13.5, 14.0, 17.4\*, 13.7 | 7.1, 7.4, 9.3\*, 7.0 | 1.16, 1.15, 1.15, 1.16 |
| After | 0.076, 0.067\*, 0.075, 0.074 | 13.3, 16.1\*, 13.3, 13.7 | 6.8, 8.2\*, 7.4, 7.4 | 1.15, 1.12, 1.15, 1.15 |
| Agents, before | 0.421, 0.406, 0.411, 0.428 | 13.6, 13.7, 13.8, 13.0 | 16.5, 16.7, 16.2, 15.1 | 1.00, 1.01, 1.01, 0.99 |
| After | 0.422, 0.403, 0.413, 0.418 | 12.7, 13.8, 13.0, 13.1 | 17.1, 16.3, 16.0, 15.9 | 1.01, 1.01, 1.02, 1.01 |
| `chat`, before | 0.678, 0.638, 0.643, 0.660 | 6.0, 6.4, 6.5, 6.3 | 7.7, 8.0, 8.4, 8.2 | 1.00 in all |
| After | 0.690, 0.651, 0.674, 0.656 | 5.7, 6.2, 6.0, 6.2 | 7.6, 8.2, 8.1, 8.0 | 1.00 in all |

**So eight owners gain nothing that shows,** but perhaps 4% on a save of `chat` or the agents. The masters took 2.55 cores on the conversations, and 2.60 before.

Hits were also set against 0.3's daemons, with 4 owners of 64 MiB and blocks a sixteenth as large, on four busy cores. On the conversations they were 0.993 of 0.3's over nine pairs, whose runs stray by 2%.
They were 1.05, 1.03 and 1.01 of them on the agents, and 0.993, 1.000 and 1.000 on three seeds of `drawn`.
**The table's conversations have 2% fewer hits after the change.** That is a little beyond their noise, and is not explained. The choice of victims has not changed, and the trials, with runs on and off in one build, show no such gap.

## What is left

In per cent of all time: the threads for saves 36, the masters 25, the workers 22, and the owners' main threads 12. **Masters that cost nothing would give only a third more bytes for a core.**
Of the 36, the cipher and the two copies are 14, and `sendfile` 7. Nothing else has a peak.

The host stole 2 to 8 cores during a second series, so it says nothing of waits. But the owners' time over the workers' is steady to about 1%, and these are its switches by that measure, in the calmer of two rounds:

| | Owners over workers |
|---|---|
| As it is | 2.82, 2.82, 2.84 |
| Huge pages for the owner's heap; larger caches in `malloc`; jemalloc | 2.84; 2.84; 2.81 |
| The core's lock spins first | 2.83 |
| Saves never yield their core | 2.82 |
| Second copies are sealed with cached stores; or go by `send` | 2.94; 3.02 |

The median save, in ms: the benchmark makes the bytes and wakes, 0.8; room 0.9; filling 1.3; from `Commit` until the holder's ask arrives 0.9; the second copy 3.2; the commit 2.2; the worker wakes 0.4. The aim is 6.0.

- **One `Store` for a run** was not built. It [gained nothing before](runs.md#what-was-not), and all notes are about 1% of the time.
- **Pushing the bytes with it** was not built either. It could win half of the 0.9 ms.
- With both, and with no wait for room, a save would still take 8 ms. The aim needs a commit that overlaps the copy, [which would need a new state in every reader of the log](faster-saves.md#not-built).

## The simulator

`--chains` adds saves and restores of up to 12 keys of one shard. The hot keys lie among them, so other calls overwrite, delete and pin within runs.
It is a mode of its own, so that the other modes' workloads stay as they were. A hundred seeds fail unless each of those fates, and a repair, has met a block whose run lives on.
Some 2,700 seeds have passed with it, of which 1,100 had upgrades, kept pools, clears, disks, backups, quotas or zones.
