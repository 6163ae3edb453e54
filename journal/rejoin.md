# A master that comes back

**The problem.** Raft assumes that a disk remembers. One restored from a backup, wiped or cut short
can make its master vote twice, or help elect a leader that lacks a committed entry. Nothing on the
disk shows that it is old. `NodeTest.AnOldDiskDoesNotHelpElectAStaleLog` sets the trap.

## Options

**A new Raft id for each run**, joining as a learner and then replacing the old id. It is the known
safe way while a quorum is up. It was thought through and not built, so there are no figures. Every
restart would be two or three changes of members in each of 49 groups. After a power loss no quorum
is left to make them, so recovery would have to rewrite the members by force, and a crash in the
middle of that leaves disks that disagree about who the members are.

**The same id, and a floor** ([spec/consensus.md](../spec/consensus.md)). This is what was built. A
rejoin changes nothing in the group but for one empty entry. Recovery writes nothing of its own and
ends in an ordinary election, so a crash at any point just starts it again. No vote is ever written
to disk, since a replica counts its vote as spent in the term that it starts in.

It has two costs:

- etcd's leader never lowers what it believes a follower has, and the follower panics at a commit
  index beyond its log. A new term would clear the belief, but costs every owner its grants. So the
  binding takes the follower out of the leader's own table and puts it back, with a silent stand-in
  that keeps the quorum from shrinking meanwhile (`forget` in `etcd/replica.go`).
- A message meant for an earlier run must not reach a later one, so every frame names both runs.

## What the model shows, and what it does not

[spec/rejoin.pml](../spec/rejoin.pml) has three replicas, three terms, two entries and two restarts:
no error in 4.3 million states, and an error without any one of its six rules. It has no changes of
members. Nor does it cover why recovery asks everybody twice: with five voters, a leader could commit
on a forgotten acknowledgement between two answers, and then lose the entry from its own unsynced
log. That rule rests on reasoning alone; no test fails without it.

## Bugs that the seeded tests found in landed code

Both kept a group from recovering. Neither lost an entry. They were fixed in `126dc4b`.

1. **A new leader sent snapshots only once it had committed in its term.** After a recovery the
   followers that it needs for that commit can all be behind its log. Over a third of the first seeds
   hung. Sending earlier exposed a wrong shortcut: a follower declined a snapshot older than its own
   last entry, which is safe only if the snapshot ends in the leader's term.
2. **The floor could come from a learner.** The root has every master as a learner, and one of them
   may hold an uncommitted entry that no voter has. Nobody could then reach the floor. 7 of 150 seeds.
   The floor now takes a learner's word only for what it has applied.

Replacing masters in the simulator then found a leak elsewhere: a cached copy that was still arriving
when its epoch ended was passed over by the audit, and stayed until it was evicted. On real processes,
`tests/cluster/masters/test_masters.py` found that the greedy choice of leaders left six masters with
9, 9, 8, 8, 8 and 6 shards. Leaders are now passed along chains until no two masters differ by more
than one.
