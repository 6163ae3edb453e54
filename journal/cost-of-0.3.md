# What 0.3's fixes cost

## Speed

`poolkv-bench replay --workload chat`, on an idle machine of 32 cores, three runs of each commit in turn. Every byte was right.

| | 77d5f522 | 205cfc10 |
|---|---|---|
| A restore's p99, in ms | 5.65, 5.59, 6.08 | 5.98, 5.88, 5.91 |
| Its p50 | 1.19, 1.13, 1.15 | 1.12, 1.25, 1.18 |
| The slowest of its 550 | 9.8, 9.6, 9.5 | 10.6, 11.6, 17.3 |
| A save's p99 | 19.6, 17.2, 18.7 | 15.3, 18.3, 18.7 |
| Core-seconds | 17.7, 16.6, 17.1 | 17.2, 17.8, 17.9 |

The p99 is within the old range, though its median is 5% higher. The slowest restore was slower in each run, and the cores worked 4% longer. That is over loopback, where nothing is encrypted. The traces, disks, links between machines and engines were not timed.

## Availability and formats

- Values whose holders' disks are all unread give `Retry`, and `poolkv wait` fails, until an operator acts.
- While a namespace has a quota, the root's leader asks the other leaders for their usage ten times a second.
- A roll call waits for owners whose disks hang or are of an unknown fleet, and for every listed master.
- A reboot waits without limit for an owner that has last copies.
- While an owner is away, pins under a quota wait for 8 s after each change of the root's leader.
- A killed worker's `in_place` slots keep their room for 30 s.
- A stop leaves a pin with one live copy, and one on the closed disk, if the other disks are full ([K3](bugs/K3-drains-evict.md)).
- A stop with a disk takes a round trip more, or 1.5 s if another holder is silent. Masters that stop together take 2 s more.
- An owner that has seen a false history stops a group until it gets `--fresh`, even after a reboot. Each syncs a small file up to once a second.
- Clients of 0.2 verify every view. The second CRC makes a checksum 17 to 25% slower, and a copy of 256 KiB up to 3%. A master's record has 72 bytes, and not 64.
- A delete, a clear and a plain put wait up to 250 ms for the witness record's sync. A `save` does not.
- With most listed owners dead, a restart of most masters needs `recover`. Masters keep 32 bytes for every leader.
- The first stop in a full fleet without disks or keepers evicts a pool's worth of copies. A stop whose pins cannot fit takes its whole timeout.
- Older clients' puts take 12 to 53% longer, since the owner adds the second CRC. Clients of 0.1 have no local hits.
- A queued put of 32 MiB holds an event loop up for 7 to 11 ms ([K15](bugs/K15-a-call-that-misses-its-cancellation.md)). An engine's worker hashes its libraries for about 8 s as it starts.
- A pin's repair waits for a write and a sync. The root commits two entries a second while disks are written.
- If no other disk is sound, a pin's last durable copy stays where it is, unless a stop needs to move it. A drain then waits, and a shutdown leaves the pin short of a live copy ([703](bugs/703-a-power-cut-after-a-move.md)). A holder that [stays away](bugs/886-no-repair-beside-bad-disks.md) is repaired all the same.
- Room that a pin has left on a disk is free only after two syncs ([820](bugs/820-a-moved-pins-pages-are-reused.md)).
- There is one more kind of event, `dropped_copy`. Such a value is short of a copy until it is repaired ([707](bugs/707-evictions-told-as-bad-copies.md)).
- Unclaimed pins that make way for a larger one are read and written again, and other writes wait for that ([702](bugs/702-a-second-power-cut.md)).
- Engines' caches start cold, and some of their settings are refused.
- Everything new on the wire and on masters' disks is format 12.
