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
  once, well within those 100 ms, and its `save` still changed nothing. So `save` was made to wait for a
  recheck of each key that its host serves. That was a wrong guess too, and is undone below.
- That the owner's 25 ms chores were often enough to pace the laps. With one batch for each, no rate could
  exceed 640 MiB/s, and the last row above read 350. The scrub now sets an alarm.

## The recheck inside `save`

Engines save blocks that are already there all the time. Each such block queued a checksum, ahead of all other
checks, and the queue outlived the calls that had timed out. After ten seconds of such saves a damaged copy was
served for two minutes, and after five a repair took 81 s.

| Option | Why not, or why |
|---|---|
| Merge the rechecks of one copy, and cancel those of calls that have ended | It bounds the queue, but a prefix that is saved in a loop still keeps the queue from ever being empty. |
| And give them the lowest priority, or a rate | Then `save` waits for them or goes on without a verdict, and its promise holds only on an idle host. |
| The worker checks the bytes itself | It starves nobody, but needs the checksum in the shared index and a new request, and a save of what is there still reads every byte. |
| **No recheck** | A `save` of the right bytes no longer mends a bad copy at once. A `put` does, and the check of new values, a failed pull and the scrub find the copy as before. |

Only the last was built. An engine does not know that what it read was wrong, so it has no reason to save that
block sooner than any other, and the recheck was a second scrub at a rate that the workers chose.

That broke promise 1, and [bug 5](bugs/05-save-on-a-bad-copy.md) has what came after.

With eight threads that save 256 MiB of present blocks in a loop, a write after a commit is now served for 0.13 s,
and 99 values are back at R copies 3.8 s after their holder is killed. One such save takes 0.8 ms.

## The evidence

The simulator rots and removes copies in bursts, and prefers those in a write, a transfer or a move. Each harm excuses
one `Disown` and no more, and after healing no rotten copy may be left and every value must be back at R. The first
4,000 seeds made 22,583 reports and found no fault. Without the scrub, or without the report, it fails within ten seeds.
