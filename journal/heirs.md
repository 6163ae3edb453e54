# Heirs: how a restarted owner gets its copies back

**The problem.** A restart fences the old incarnation. Within 100 ms every shard's leader then walks its records, repairs
those that have another holder, and commits the rest as lost. With a disk that is the worst it could do: it copies what is about
to come back, and after a restart of all owners it gives up every value before any disk has been opened.

## Options

These were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Keep the incarnation through a restart | The fence is what voids a dead owner's leases, writes and routes. The record would also name it for copies that were only in memory, and nobody would know which. |
| Rename every record in one commit, and have the heir disown what it lacks | One entry would touch a million records under the shard's lock. The heir does not know what it lacks, and unchecked bytes would count towards R. |
| A timer at each leader before repair and loss | It guesses. Replicas must agree on whether a loss applies, so the wait has to be in the log anyway. |
| **The root commits who is awaited, and the heir reclaims each copy** | It costs one commit for each copy, which the heir paces. |

The repairer needed no new state: it asks the roster for a holder's *keeper*, which is the holder or its heir, and goes by that one's health. So a
recovery sets off no lap. A lap starts when the wait ends, and only if some record still names the old incarnation.

## What needed care

- **A blank report reads as "recovered".** A new leader of the root has one for every owner until its first heartbeat comes.
- **The fenced owner may still run.** Once its place is taken, the record no longer brings it the revocation, so it needs a grant, as after a
  repair. A grant for each of a million reclaims would stay in the leader's memory, and name a dead relay to readers. It is now left only while the
  old lease is open, which is about a second. Repairs gain from that too.
- **Two incarnations of one owner in a record.** A repair used to ignore fenced holders when it kept copies apart, and could have chosen the heir for
  the *other* place. An awaited holder now counts as being on its heir's machine.
- **A crash loop.** Each run may have reclaimed some copies, so each is awaited. An owner that never gets through its recovery has its copies
  repaired after its fifth start. At first the list kept only the latest four, and the fault harness showed the price: when all owners crashed five times in a row,
  nearly every value was lost, pins too, from sound disks. Now they stay awaited while they are repaired, and [no run that has copies is forgotten](disk-review.md).

## Why the misses missed

The shard already keeps a ghost of each evicted key, for its last use. A loss now leaves a ghost without one, so `Missing` can say "evicted", "lost" or neither
with no more memory. A lookup that finds no record prefetches the ghosts' tags in the step in which it would have prefetched the record. Tags have 16 bits and
a key is compared with 16 of them, so one new key in 4,000 is taken for an evicted one.
