# Heirs: how a restarted owner gets its copies back

**The problem.** A restart fences the old incarnation. Every shard then repaired the records that had another holder, and committed the rest as lost.
With a pool that outlives its process, that copies what is about to come back. After a crash of all owners it gives up every value, though no byte is gone.

## Options

Only the last two were built.

| Option | Why not |
|---|---|
| Keep the incarnation through a restart | The fence is what voids a dead owner's leases, writes and routes. |
| Rename every record in one commit, and have the heir disown what it lacks | One entry would touch a million records. The heir does not know what it lacks, and unchecked bytes would count towards R. |
| A timer at each leader before a loss | Replicas must agree on whether a loss applies, so the wait has to be in the log anyway. And any timer ends while some fleet is still reclaiming. |
| The root commits who is awaited, and each claim is a write with an id | That is [27b9de7](unreleased-work.md), at 1,200 claims a second for each owner. Claims share the saves' window, and each costs a decision and a place in the table of decided writes. |
| **The same, with claims in batches and without ids** | A second claim finds no predecessor in the record, so it needs no id. `Saved` or `Released` is the whole answer. |

A message carries up to 256 claims, but the log has a small command for each. Everything that goes by a command's key then works unchanged:
abstaining from quorum reads, prefetching, and keeping readers off one stripe and not off the whole table. It costs five bytes for each claim.

The root knows a pool by a random id, and not by the incarnation that last had it. A run that dies between its registration and its first write to the table would otherwise break the line.

## Measured

`bench/main_job.py control-heirs` at 8f8286fc, three runs on a quiet machine of 32 cores: 600 synthetic owners at the full rate, 5 masters, 17 million keys, and 60 owners killed and started at once.
Synthetic heirs read no bytes, so they claim faster than real ones could.

| | Calm | For 20 s from the restart |
|---|---|---|
| Lookups refused | 0 | 0, 0, 0 |
| Leases lost | 0 | 0, 0, 0 |
| A round of lookups, p99 in ms | 147, 177, 141 | 154, 150, 164 |
| Saves refused, thousands a second | 142, 155, 107 | 152, 130, 124 |
| Repairs | | 0 |
| Copies reclaimed | | 2.6 million each, in 23.1, 22.8 and 22.6 s |
| Cores stolen | 0.4, 0.2, 0.0 | |

At that commit the masters shed saves on this machine even when calm. So the heirs had only a part of their window, and their last claims were answered after the load had ended.
The same restart without kept pools was not measured.

One real heir with 248,000 copies, on three cores of a busy machine:

| | Until it is ready |
|---|---|
| `Saved` rides with other traffic, as it does after a put | 36 s |
| It is sent as soon as a decision would be (04633e5a) | 3.6, 4.2, 3.0 s |

After a put, the `Decided` behind it had always taken `Saved` along. A claim has no `Decided`, so each window waited 36 ms for a turn.

## What needed care

- **An heir that never heard of the root.** It checks in for its fleet at once, so a master may announce that it leads before the heir knows that master's address for one of the fleet's. Only registered owners asked again.
  The simulator found it in its first 60 seeds with an upgrade. Now any owner without a root asks.
- **The roll call counts an owner of no fleet as present, and ignores its sightings.** An heir that chose its fleet anew would have helped backups pass before it could object. So it begins in its predecessor's.
- **A blank report reads as "not kept".** A new leader of the root has one for every owner until its first heartbeat.
- **A crash loop.** Each run may have reclaimed something, so each is awaited. The list must be bounded, since every owner is sent it. It keeps the first run and the latest 255.
  A value can so be lost if all its holders crash over 255 times in a row without finishing, and it was last reclaimed by a run in between.
- **Two incarnations of one owner in a record.** An awaited holder counts as being on its heir's machine, or a repair could choose the heir for the other place.
- **A stopping heir.** Each kept copy counts as a last one until its claim is answered.
- **A dead owner's lease holds up every change to its values for a second.** An announced restart voids its index and resigns. After a crash the second stays, since the old index still gives hits.

## The simulator

`--kept-pools` is a mode of its own, and combines with `--upgrade` and `--backups`. A restart then needs no repair, so to keep pools in the usual seeds would have weakened them.
It uses the real table. Its workers stop with a reservation and fill it after their owner has gone, and its oracle fails any loss of a value that a kept pool still has.

| Switch | Caught by |
|---|---|
| `await-heirs`, `void-before-resigning`, `keep-sightings` | seed 2 |
| `await-last-claim` | seed 11 |
| `check-before-reclaim` | seed 40 |
| `reclaim-own-value`, `reclaim-own-place`, `inherit-own-pool`, `disinherit-removed` | `HeirsTest` |

Sabotage also showed a fault in the simulator. After a failure its scenes went on among dead owners, and crashed in a third of the runs of one switch. Guards at two places were not enough, so a failure now ends the run.
