# The record's shape, for former holders, mirrors and runs

## The problem

Three designs touch what a master keeps for a key. A move keeps its former holder. A mirror is fed records. And a run
commits many blocks as one thing. Each change of a stored record needs a migration of masters' disks, owners' disks and
kept pools, so the record should change once, or never.

## The options

None but the last was built. The figures are those of a rough trial of runs.

| Option | Verdict |
|---|---|
| Every record becomes a run, and a lone value is a run of one | One table. But a plain key would pay for a mask and an indirection, and every message and row would change. |
| A block's id is its run's, with the position in the high bits of the sequence, as in the trial | A writer's floor, and the stretches in which readers take turns, compare sequences. Both would need a second rule. |
| Mirrors keep runs | Their tables would halve. But a mirror would have to split a run at each repair, as the masters do: the same logic twice. |
| **`protocol::Record` stays as it is, and a run is a grouping that expands to records** | Chosen. |

## The shape

- A block's id is an ordinary `WriteId`. A run's blocks have one writer, and sequences that follow from its first. So owners'
  rows, kept pools, grants and loans know nothing of runs, and 0.3's records open as they are.
- A run shares its holders, its generation and its first id. It keeps a mask of live blocks, and each block's key, size and
  checksum.
- A block whose holders part from its run's, or that is pinned, leaves the run and becomes a lone record. Former holders
  stay in their side table, by the value's id, so only lone records have any.
- A mirror's feed lists records, and ends a value by its key and id. At 600 hosts that is under 1 MB/s for a mirror.

## What it costs

The masters' table came to group nothing: [it packs each record](table-of-runs.md), which is as small. So of this shape only
the ids and the messages remain, and a repair costs no memory. This is what had been expected:

The repair of a lost owner turns its runs into lone records, which take twice the memory until they are evicted. With 600
hosts that is a three-hundredth of the keys.

A mirror's table has a whole record for each key. That is why fleets keep 48 shards for now: with ten, a mirror would have
nearly five times the table and the questions. Fewer shards would need more pairs of mirrors for each.
