# Which disk is a master

**The problem.** A master's identity was its name, and each master guessed for itself whether a newcomer could take
one ([twin-masters.md](twin-masters.md)). A third review in a row found holes in that, at 832a25f, all on real processes:

1. A name went to a successor, back to the old host, and back again. One lost disk then brought back 96 of 96
   overwritten values, and status said "Healthy."
2. A log with one bad record in its middle counted as a good disk, with the same result.
3. A delayed `poolkv reset` emptied shards that had recovered, since only the tool checked its precondition.
4. Replaced hosts that booted fenced their healthy successors.

## The voter is the disk

This is the option that twin-masters.md rejected first, for two reasons. It does not cover a copied disk: true, so the
numbered runs stay. It needs a quorum to admit the new id, so three masters that restart with one empty disk would
not recover: false. The two good disks are a quorum. They only wait for the third's answer, and a new disk at its address tells
them that none will come.

`NameGuard`, the `Refill` marks, the `fenced` files, `Peers::meet`, four fields of the frame's header and two timeouts went.

**When does a disk succeed another?**

| Option | |
|---|---|
| After the old one has been silent for a while | This was the proposal. It is safe, but a stray host with a copied configuration takes the name at the master's next restart, and owners cannot reach it. Every replacement also waits out the timer. |
| On an order from the operator | A pod that has lost its volume has no operator. |
| When it answers at the name's committed address | Built. The operator has already said where the master is, so nothing is guessed. The successor is ready about 0.6 s after it starts. |

**What is in an id?** With a wholly random id, consensus needs a table of names to know whom a disk succeeds, and it
needs that most when the root cannot be read. So the high half of the id is the name's checksum. Founders have a fixed low
half, since each is formatted without hearing of the others. The cluster id already tells two foundings apart.

**In which order does a group move?** The usual order adds the new voter first. With three masters that gives four voters,
two of them on one host, and losing that host again leaves a group that can never elect. The old design had no such state, since
an empty disk could vote in the old one's place. So the predecessor gives up its vote first, as etcd's guide also asks.
It then stays as a learner until its successor votes. Without that last entry, the commit of the promotion is on no disk
of an idle group, and a restart with one more lost disk finds two voters, one of them gone.

A retired disk does not stop at once, as was proposed. With nine masters the root retires two wiped disks within a second, while their shards
are lost. If one of the disks is then found, it must still be able to vote.

**What it costs.** A group of two voters used to survive the loss of one disk, and a group of four the loss of two. They no
longer do, since half of the voters cannot elect. The promises never covered either.

## Damage

A checksum cannot tell a damaged record from a torn write, and taking the second for damage would wipe all masters at a power cut.

| Option | |
|---|---|
| Look for a good record behind the bad one | Pages of one unsynced write land in any order, so that needs a mark in each record. It misses the last batch, a file that was cut short, and a missing file. |
| Keep the synced end in each segment's header | Every sync writes a second page, and a missing last segment still goes unseen. |
| A manifest, written after each sync and synced four times a second | Built. It finds all ten kinds of damage in `file_disk_test.cc`. It can miss damage to the last 250 ms before a power loss. |

The files are now read twice at a start, since the id has to be known before anything is built on it.

## Orders

The first version had each master compare its own log with what the tool had seen. That is not enough, and it took three
tools to show why:

- By reading: one master that obeys a stale order spreads its high term, and that wipes the rest. So a reset counts only
  once all its new voters have obeyed, and is otherwise undone.
- `reset.pml` found four more. Disks that come back can elect a leader while the survivor's log is unchanged, so the order also names the runs
  that each master had heard of. Silence was taken for "has not obeyed", which let both generations commit. A master said that it had
  obeyed before that was on its disk. And the survivor could be left out of the new voters.
- The simulator found that an unconfirmed root already acted: shards copied its empty roster and gave up every value, and it
  told good disks that they were retired. A root now has no roster until it has committed something. For the same
  reason, a `reset` event is held back until its group has a leader.

A wrong turn: since a working shard's log keeps changing, I first left such shards out of a reset of the root. They then lost
their values one by one, as `loss` events, which the fault harness rightly refused. They are now reset if the *root's* log is as it was seen.

## What else the checks found

- Two copies of one disk that started together outbid each other for ever (3 of 1,000 seeds). `NameGuard` had been breaking that
  tie. A run now outbids each other run only once.
- `succession.pml` showed that two replacements at once could give one name two votes, and that a leader which had not heard of a
  succession could undo it. Successions now take turns, and a retired learner never says that it keeps up.
- An old host did not exit on real processes, because the leaders of some groups were at addresses that it had never heard of. It now
  leaves a group on any master's word that the group has gone on without it.

## What a review found afterwards

- **One backup and one retired host lost 96 of 96 values**, on real processes. They were a majority of the voters that they knew.
  The third counted as gone the moment its successor was seen at its address, and that successor, which had everything, was slow to answer
  because its disk was stalled. A voter is now gone only once its successor has answered in the same round.
- **One backup and one master that was only down lost 82 of 96 values**, also on real processes. The backup still had that master's former
  address, found the former host there, and gave the voter up. Telling everybody which disks are retired would not have been enough, since the
  former host may have been wiped. So a majority of the voters must now find the same disk there. Where they cannot, it takes `recover --without`.
- **A successor at a new address kept a stopped fleet from recovering.** The masters asked for `recover --without`, the tool refused
  because the name answered, and `add-master` had no root to commit it. The tool now refuses only if the disk that answers holds something.
- **The second reading of the log was not checked**, so a disk that failed between the two would have passed for a backup. The master now ends,
  and its next start finds the damage. This one was found by reading, and is shown only by a unit test.
- **A retired disk at the address of its lost successor holds up a fleet that has restarted**, as two simulator seeds showed. That is right, since the
  successor may only be down. The guide and the simulated operator now both use `recover --without` there.
- **One lost disk and one master that was only down let `poolkv reset` empty the fleet**, on real processes. The tool's list still had the
  address of that master's former host, which ran on an empty disk. The tool took it for the master, and status advised the reset. It now
  ignores an empty disk anywhere but at the name's address, as the root does.

**One case was mended only later**, as [bug 15](bugs/15-empty-disk-gives-up.md). A master moves with its disk while a second is down, the third is then restored from an earlier backup, the
moved master is down, and its former host starts on an empty folder. The other two both have the old address, take that host for a replaced
disk, and elect: 87 of 96 values were lost on real processes. Nothing that they know tells this from a lost volume, so only an order from
an operator at every such recovery would close it, and unattended pods could then not recover. The guide now says to move a master only in a healthy
fleet, and to disable it on the old host. Either was enough in the same experiment.

These held: killing all masters 45 times at random moments while they trimmed their logs, replacing all three at once twice over, and replacing a lone master.

## Evidence

The simulator boots replaced hosts while their successors are down, puts disks back around a reset, and delivers orders late. It catches
`new-disk-new-id`, `retire-for-good`, `predecessor-first` and `reset-as-seen` within the first few hundred seeds. A unit test catches
`confirm-reset`, which the simulator did not in 5,000. `tests/cluster/recovery/test_recovery.py` has the first, second and fourth case on real processes.
