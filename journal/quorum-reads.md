# A restore that waits for no one master

**The problem.** Only a shard's leader could answer for a key, and nearly every restore has a key on every
master. So each failover was every reader's: in the ten seconds after a master died, the p99 of a `chat`
restore was about forty times the calm one. A failed owner did the same to the p99.9, because a key that was
being evicted could not be called missing until that owner's lease had run out.

**Weighed, and not built.**

| | Why not |
|---|---|
| A holder vouches for its copy under its grant | Nearly every restore ends in a miss, which no holder can vouch for. And a new term voids the grants just when they are wanted. |
| Leases for followers | A dead follower then holds up every put until its lease runs out. |
| A quorum read for every lookup | Four times the messages, and no grant, so no local hits and no fan-out tree. |
| Faster elections | The promises that make a leader's lease safe take 400 ms. Shorter ones mean false elections, each of which voids all grants. |

**The choice.** The owner asks the leader as before, and a majority only when the leader is late.
[protocol.md](../docs/internals/protocol.md#quorum-reads) has the rules. A restore stops at a key that is being evicted, and so
does an engine's lookup. That claims nothing, so it needs nobody's confirmation.

## What the followers pay

A follower must know which keys its unapplied entries name. A hash table would cost every commit an insertion
and an erasure. A leader keeps only about 2,000 commands uncommitted, and usually a few dozen, so the keys go into
a queue, and the rare quorum read searches it from end to end. Tombstones last 100 ms, or a second when an owner has
failed, and there can be thousands. They do get a hash table. A filter with false positives was ruled out for both:
during a failover nothing is applied, so a false positive would last the whole of it.

## Two rules that changed on the way

**One was needless.** The first version also had a replica abstain while a change of members was unapplied. No
seed of the simulator failed without that, and the reason is in Raft: a replica that holds one change knows that the
one before it is committed. If it applies what it knows to be committed before it acknowledges anything, its voters
are at most one change old, and majorities of neighbouring memberships always overlap. That order was needed anyway,
so that no follower vouches for a value before its leader has applied it. The rule went, and reads now go on when a
leader dies in the middle of a move. The model fails if either side of that order is left out.

**One was missing.** A hung master can be replaced under its own name, and later wake. Raft is safe, because the
others heed only the newest run. But an owner cannot tell the two apart, and the old process together with one lagging
follower made a majority that had never seen a write which the new process had acknowledged. So answers also name
the runs of the voters, and must name the same. The simulator finds that stale read within some hundreds of seeds.

Answers carry the term of the last entry that was *applied*. With the current term, a replica that had merely heard of
a shard's reset would have vouched for its old data under the new term.

A review found another way across a reset. A shard that has been reset has no roster until its former leases are over, and so
abstains. But a replica that missed the order, and learned of it from a snapshot, kept the last roster that it had appended, and
would have said "absent" too soon. A snapshot now clears all that is unapplied.

## Getting the simulator there

Random faults caught three of the switched-off rules within 40 seeds, and none of the others in a few hundred. A worker has one
call under way, so all were soon waiting for writes whenever a leader failed. Half of the seeds now have workers that only
read. Two new faults set up what chance did not: `strand_masters` leaves an owner with a lagging minority and one master that
no longer counts, and `delay_answers` holds the answers back while writes go on. A leader that applies late gave no stale
read in 3,000 seeds, so the simulator checks that order directly. Its operator never resets a shard whose old majority still
runs, so the rule about terms is shown by the model and a unit test.

## Following the bottleneck

`bench/replay/under_faults.py`, one run each, on a VM with 32 AMD EPYC cores where the calm p99 is 12 to 14 ms. These are the
other hosts' restores over the ten seconds after the fault, as p99 / p99.9 in ms, and their byte hits, which were 78% in calm.

| The busiest master is | Quorum reads and hedges alone (`de60d5d`) | With the first three changes below, and the master on several threads (`dfd8c5f`) |
|---|---|---|
| killed | 13.5 / 20, 77% | |
| stopped | 31 / 227, 77% | 13.0 / 19, 77% |
| cut off | 22 / 100, 76% | 11.7 / 21, 77% |
| starved | 602 / 1,187, 53% | 16.3 / 62, 77% |

The report lists the slowest restores with the time of their lookups, which told the causes apart.

- **Three to eight lookups waited for the whole election.** Followers learn of a commit with the next entry, so each shard's
  last entry stays unapplied when its leader fails, and a conversation's next turn asks for just those blocks. Telling followers
  at once would double Raft's messages. A restore now stops there, once the leader has been silent for 50 ms. Stopping at once
  was rejected: a restore straight after a save would come up short whenever its leader had a hiccup.
- **Most of the slow restores had quick lookups, and waited for room.** A killed leader's link goes down, and its shards' blocks
  were already passed over for eviction. A stopped leader's lease stands for a second, so the evictor went on asking it. It now
  passes over any leader that has had a lookup overdue for 10 ms.
- **A starved leader kept its shards for six seconds.** Reads went around it, but saves could not, so hits fell to 15%. Its
  owners' complaints take seconds to add up. The master knows sooner: after three ticks in a row that are 50 ms late, it
  counts its own reach as zero and hands over at once. If all are starved, none has a better reach, and nothing moves.
- **A starved leader answers in bursts,** and each burst started the 50 ms again. A silence that follows a long one within
  250 ms now counts as a failure from its start.

The replayer had a fault of its own: a worker held a restore back until its earlier save of the same keys had ended, which no
engine does. [performance.md](performance.md#a-machine-fails) has the final figures.

## The cap on readers

A quorum builds no tree, so in a stampede every host would go to the two holders. A limit on transfers *at once* would keep them
saturated for the whole failover, as the others came back for more. A holder could refer later readers to earlier ones, but that
is a second tree, with its own messages, for half a second. So a holder serves four such readers of a value in a second, and the
others wait for the new leader, as all of them did before. With 5,000 readers on 64 hosts no owner then sent more than seven
copies of a block, against six with no fault. The tree alone allows four. A cap of one would keep that bound, but would make a
conversation that moves twice within a failover wait for it; that was not measured.

**It has a price in a calm stampede.** With 64 owners and 5,000 threads on one busy machine, leaders are often late though none has
failed. Readers then go to the holders, are turned away, and ask the leader again. One run of three rounds each:

| | Last reader's wait, ms | Failed pulls, of 3,024 that succeeded | Most copies sent |
|---|---|---|---|
| Neither quorum reads nor hedges | 88 | 17 | 3 |
| Hedges alone | 109 | 78 | 4 |
| Quorum reads alone | 145 | 746 | 6 |
| Both, as it is | 181 | 699 | 6 |

Another pair of runs gave 113 ms against 86 at 649951d. [A later look](stampede.md) found three more causes, and cured this one with a longer hedge delay.

## Under overload

With 600 owners, the masters collapse past their knee and owners lose leases, which they did not at 649951d
([scaling.md](scaling.md)). Two guesses at the cause were built, and each was run three times in turn with the version
before it, by `poolkv-bench control --owners 600 --masters 5 --load 0.5 1 --duration 3`. The machines were noisy, and on them
every version collapsed at half the rate already. These are the ranges at that rate.

| Guess | Change | What it was meant to cut | Leases lost |
|---|---|---|---|
| Quorum reads feed the overload. | An owner has at most 128 that no majority has answered (`f990232`). | Quorum reads fell from 148,000–300,000 a second to 37,000–46,000. | From 15,000–36,000 to 400–24,000. |
| The masters drown in small frames. | An owner gathers its frames while requests queue (`37e0efc`). | Frames fell from about 210,000 a second to 60,000–82,000. | From 8,000–33,000 to 10,000–25,000. |

The bound stayed, since it lost fewer leases, though it also completed fewer chains. The p99 was 0.7 to 2.4 s with it and without,
and at the full rate both lost 29,000 to 47,000 leases. Gathering gained nothing and was taken out, so frames are not the bottleneck.
The figures for failed machines were measured before the bound.

The first guess was right, but a bound on open rounds was the wrong cure. [A budget](retry-budget.md) has since replaced it, and gathering came back with that.
