# Leadership moves only from a broken master

**The problem.** At the full rate on separate machines, owners called the busiest master slow. It handed all its
groups to the others, looked well at once, and took them back, every few seconds. Each move cost every owner its leases
on that shard. With quorum reads already rationed, one 40 s run lost 85,000 leases, and a run in which no master was
called slow lost none. Five things then decided that a master was slow, each added after one experiment
([slow-masters.md](slow-masters.md)).

## What was deleted

`SlowMasters` compared the round trips of an owner's check-ins. It could not tell a master that was late because it was
broken from one that was late because it had the most work, and moving that work cures only the first. No threshold mends
that, since an overload can make a master as late as any fault can. It is gone (882f330), with two fields of the check-in and a metric.

The price is that a master behind a slow link keeps its groups, and its saves are slow until an operator stops it. The
scenario `slow-masters` used to require a handover there. It now requires one from a master that is hidden from the owners.

## Starved, or only busy

A master's own late timer remains, since nothing else finds a master that gets 3 ms in 100 and still holds its lease. But a
timer is also late behind the master's own work. So it no longer guesses: a late tick counts only if the process had under half
a core meanwhile, which it reads from its CPU clock.

| Also weighed | Why not |
|---|---|
| The kernel's run-queue time | It is blind to a process that is stopped or throttled, and as high on a master with more threads than cores. Not built. |
| No detector, only Raft's timeouts | A starved leader keeps its term for as long as a heartbeat leaves every 400 ms, and every save waits for it. Not built. |

## Never back and forth

Two loops were left.

- **A master that starves only while it leads.** It is now held down for 5, 20, 80 and 320 s, as routers damp a flapping
  route. In `NodeTest`, five minutes of that give it three tries.
- **All starve, and one recovers first.** It used to be given every group. A leader now leaves only at a tick that was itself
  late, and only for an heir with no such debt.

**A wrong guess.** `StarvedMastersKeepTheirLeaders` then went from at most six new terms to seven, and we blamed stale news of the
heirs. The handovers were for a stalled disk. A master that had stood still for a second found that its log had made no headway,
and its writing thread had stood still too. That time no longer counts, and the test's minute has one new term.

## What stays

The followers' longer timeouts after their own stalls and after late heartbeats only ever delay a change of leader, so they cannot
feed an overload. Reach stays for a master that owners cannot get to at all.

## A leader that hears everything late

In two five-minute runs on separate machines, the host of one master took much of its time. It kept over half a core, so it was not starved, but it fell behind
the other leaders' entries. Lookups then waited for up to 48 s, and it was given its groups back seconds after each deposition.

A unit test confirms one way in which that can happen. If all that a leader hears comes 0.4 to 1.4 s late, each lease is over before it arrives, so it serves nothing.
Yet its heartbeats leave on time, so nobody campaigns, and each late promise put off its stepping down. Also, only a handover held a master down, and a deposition did not.

Such a leader now steps down after a second, and deposed leaders are held down too (2848795). That has a price near the knee. In one five-minute run, with that machine replaced, the p99 was
0.34 s, but a master stepped down twice in the first 20 s, at a cost of 23,000 leases. The one run on sound machines without it had changed no leader.
