# The simulator

`poolkv-sim` runs the real master, consensus and owner cores, etcd's Raft included, under one seed.
Each seed draws a cluster (3 or 5 masters, R from 1 to 3, 2 to 9 owners, some on one machine), gives
it a few seconds of traffic and faults, heals it, and then deletes every key and expects empty pools.

## Checking against the log, not by search

A general linearizability checker searches for an order, which is slow with many unknown outcomes,
and 100,000 seeds cannot afford it. Here the order is known: the simulator sees each log entry as it
is first applied, which numbers a key's versions. A history is linearizable if no operation sees an
earlier version than one that ended before it began. That is one comparison for each answer, and it
fails at the moment of the wrong answer, with the story still on the screen.

The weakness is that the versions come from the shard's own state machine. So the oracle separately
checks what that could get wrong (a write applied twice, a pinned value evicted, a loss while a holder
runs), and the [independent check](independent-check.md) searches with Porcupine and trusts nothing.

Two choices make it harsher than life. A transfer reads its source when it arrives, as `sendfile`
may, and a checksum that does not match is a failure and not a retry: the checksum is not allowed to
be needed. And a dead owner's workers go on hitting its index for a while.

## What it found

| Found | Seeds | Cause |
|---|---|---|
| A group had no leader, for good, after a majority of masters restarted | 7 of the first 100 | two ways in which recovery got stuck: [rejoin.md](rejoin.md) (126dc4b) |
| A cached copy outlived its deleted key | 447 and 508, at a070174 | The audit after a new epoch skipped copies that were still being fetched. Such a copy was never served, but never freed either. |
| A removed master kept a replica for ever | 86940, alone in 100,800, at 3aa596d | It had lost its disk, and its group had moved on to a leader that it had never heard from, so nobody dismissed it. It now meets the voters that other replicas name. |

The cached copy had stopped showing by the time that we looked, since other changes had shifted the seeds.
It was traced by building the old commit, and the fix was tried there first. A seed that passes today
says nothing about a failure that it showed yesterday.

After that fix, seeds 1 to 100,000 all passed (10130cd): 1.25 million faults, 196 million operations,
39 million committed puts, 5.5 million evictions and 4.1 million repairs.
A seed takes about 0.15 s of one core.

It found no wrong answer. It also missed the loss of values in a drain that
[reading found](review.md), since no seed drained most of the owners until then. A clean run is only believable because of the next table.

## Switching safeguards off

In a `sabotage` build, `POOLKV_WITHOUT` switches one off, and CI expects the simulator to notice. The
seeds are those of its first version.

| Without | Caught as | At seed |
|---|---|---|
| `await-revocations` | a stale read | 7 |
| `await-old-leases` | a stale read | 2 |
| `leader-lease` | a stale read | 12 |
| `void-old-epochs` | a stale read | 44 |
| `fresh-not-found` | a key wrongly not found | 281 |
| `await-all-copies` | a named holder lacks its copy | 11 |
| `keep-undecided` | a named holder lacks its copy | 47 |
| `apply-once` | a put took effect and was refused | 5 |
| `check-incarnation` | a put committed on a fenced incarnation | 67 |
| `check-route` | a source sent other bytes than were asked | 6 |
| `honour-read-leases` | bytes changed under a read lease | 11 |
| `withhold-vote` | replicas applied different entries | 2 |

Seed 281 showed that calls rarely overlapped on one owner. With short rushes of traffic added, that
safeguard's absence is caught at seed 8.

A later seed, 1907 at 6447025, left a removed master leading a shard for ever. Its disk had lost the
root's snapshot while it was being forgotten, so nobody told it where its groups should go. A master
with no replica of the root now hands over whatever it leads.

## What it cannot see

The daemons' shells, the client, the shared memory and TCP itself are not in it. The one stale read
that was found, and the hang on links that only trickle, were both out there.
