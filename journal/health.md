# Three ways to say "Healthy." and not serve

A review got three failures out of real processes. None of them killed a process, and status was built
from the masters' view of each other, so it had nothing to say of what the owners saw.

## Leaders of another fleet

**The problem.** Nine masters were formatted anew, and the script missed three. An owner compared
fleets only after it had registered. Until then it took any leader's word, kept the old fleet's higher
terms, and had puts acknowledged there that nobody could read. The masters compared nothing.

**Options.**

- *Remember the fleet of each announcement, and sort them out at registration.* A leader that does not
  know its fleet yet announces zero, and fleet updates and masters' addresses would each need the same
  care. Not built.
- *Compare [origins](origins.md) in the link's greeting.* A fleet that is founded anew on running
  masters keeps its origin and its links. Not built.
- *Make the fleet a property of the link, which both ends keep repeating.* Built: the check-in. One
  test at each end then covers every message, and announcements no longer carry a fleet.

**When to start afresh.** The old rule was "another fleet's root is heard, and there is no link to
ours", and the owner exited. Were it to restart on that rule, one partition would be enough to empty its
pool and move it to a fleet of one stray master. So the other fleet must have most of this one's
masters, which cannot be true in both directions. A master that changes its fleet while it runs is
proof by itself. The owner replaces its own process, since a new pool, a new digest secret and the
workers' reattachment are then exactly those of a restart.

In the review's script, status now names the three masters, and the one shard that had its voters on
them stays without a leader and says so.

## A leader that owners cannot reach

**The problem.** A firewall closed one master's port. Raft ran on over the links that this master had
dialled, so it kept its third of the shards for ever.

**Options.**

- *Count the serving leases that each leader gives.* A follower gives none, so there is nothing to
  compare with, and no way to tell when a master may have its groups back. Not built.
- *Count the owners that each master hears.* This misses a master whose answers are lost. Not built.
- *Have masters ping owners.* That is a burst of 600 sends on the master's one thread. Not built.
- *Have each check-in say whether the last ones were answered.* Built. It rides with the renewals, and
  to a master that leads nothing it takes the place of the link's keepalive.

A master is compared with the best voter of the group and not with the leader, or a group could slide
down a chain of slightly worse masters and then start again. The thresholds (leave at three quarters,
return at nine tenths, after 1.5 s) were reasoned and not tuned. They leave a case open on purpose: a
master that under a quarter of the owners miss keeps its groups. Otherwise one bad host could move
every shard in the fleet. Status names that master and those owners, and an alert fires.

In the review's script, all 480 gets and puts succeed at the first look, 10 s after the port closes,
and the master leads nothing for the minute that it stays closed. The simulator allows 5 s.

## What status must know

- **Masters to spare** come from each leader's own view of its voters. Counting the masters that answer
  the tool would miss a partition between two masters, and a full disk.
- **Data ports** are invisible to the masters. Counting failed transfers says nothing while the fleet is
  idle, which is when an operator looks after a change, and probing all pairs would be 360,000
  connections. So each owner probes two neighbours, and a new neighbour counts as unreachable until it
  has answered. A fault between just two hosts that are not neighbours shows only once traffic meets it.
- **A fleet of one master** has none to spare by design. Calling that a problem would make
  `poolkv wait` useless there, so status says it in its summary and the alert stays silent.
