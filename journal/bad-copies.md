# Copies that go bad

**The problem.** A worker that wrote four bytes through a pointer after its commit spoiled its host's copy
for good. The other workers there read the wrong bytes, `save` of the right ones changed nothing, the copy
went on counting towards R, and no log mentioned it. Other hosts were safe, since a pull is checked, but
the reader kept that news to itself. A holder that a record named for a value that it did not have stayed on
the record in the same way.

## Telling the shard

| Option | Why not, or why |
|---|---|
| The holder fetches the value again, and tells nobody | It counts towards R meanwhile, and nothing ends the value if no good copy is left. |
| Evict the value | It throws a good copy away, and a pinned value must not be evicted. |
| The reader reports the source | It cannot tell a bad copy from a bad wire, or from its own memory. One faulty host would strip every record that it read. |
| A shorter list of holders, or a flag for each | Status, `if_absent`, loss, the repairer and `Adopt` would each need a second case. |
| **A vacancy that counts as a fenced incarnation** | All five already do the right thing for a fenced holder. The repairer's code did not change, and with exactly R machines the same owner takes the repair, since the record no longer names it. |

These were weighed on paper, and only the last was built. `Disown` goes through the table that makes writes apply
once, so a report that is sent again cannot remove the copy that a later repair has brought.

A pending copy is not disowned when it is condemned: its report could be applied before the put that
names it, and be lost. The owner waits to be told that a record names it, which it always is. That same rule
finds missing copies, so they needed no mechanism of their own.

## Finding out

Verifying each local hit would close the window, but a checksum takes about 80 µs for each MiB, and a hit has
20 µs in all. So the window stays, and [guarantees.md](../docs/guarantees.md#when-a-pools-bytes-change) states it.

A scrub that held its copies would keep the evictor and the compactor from them, and allocations wait for
those. So it reads without a hold, and only a mismatch is read again under one.

One owner with 850 values of 1 MiB and no traffic, on a machine busy with other work, in two runs of 8 s:

| `--scrub-rate` | Read, MiB/s | The scrubber, % of a core | The whole owner |
|---|---|---|---|
| 0 | 0 | 0 | 0.59, 0.61 |
| 32MiB, the default | 32, 32 | 0.18, 0.20 | 0.80, 0.83 |
| 1GiB | 425, 477, as it rests a second after each lap | 2.4, 3.4 | 3.2, 4.3 |

The check of new values costs 0.08 ms for each MiB put, or 4% of a core at the 500 MiB/s that a host is meant to write.
In 20 tries, a write just after a commit was readable on its host for 106 to 156 ms, and the value was back at R copies after
155 to 267 ms. The delay of 100 ms is a guess at how late a forgotten copy from a GPU lands, and has not been
measured on one. A second, later check would catch more, at twice the cost.

## Wrong guesses

- That the check of new values was enough. A worker that reads bad bytes and saves the right ones does so at
  once, well within those 100 ms, and its `save` still changed nothing. Now `save` skips a key that its host serves only
  after a recheck, which costs a checksum for each such block.
- That the owner's 25 ms chores were often enough to pace the laps. With one batch for each, no rate could
  exceed 640 MiB/s, and the last row above read 350. The scrub now sets an alarm.

## The evidence

The simulator rots and removes copies in bursts, and prefers those in a write, a transfer or a move. Each harm excuses
one `Disown` and no more, and after healing no rotten copy may be left and every value must be back at R. The first
4,000 seeds made 22,583 reports and found no fault. Without the scrub, or without the report, it fails within ten seeds.
