# What a commit costs, and when to hold an election

All figures are from `poolkv-bench control --no-tls` with three masters, on a 32-core VM that was
busy with other work. Compare them only within a table.

## The cost of a commit

**The problem.** In the main job the masters took a quarter of all CPU, at only 1,000 puts a second.
A profile of one master gave 59% to its main thread, 22% to the log's thread, and 14% to Go's
monitor thread, which naps for 20 µs at a time after any call into Go.

Three changes went in together, so their shares are not known:

- Raft tells every follower of every commit at once, and each answers. A shard's followers act on
  nothing that they apply, so they now learn of it with the next entry or heartbeat. That halves the
  messages of a lone commit.
- Go's threads start with a timer slack of 2 ms, which stretches the monitor's naps.
- Go gets three threads instead of one for each core, and collects less often.

| 1,000 puts and 1,000 evictions a second, one run each | Masters' cores |
|---|---|
| before (`2980751`) | 0.71 |
| after | 0.53 |

**A wrong guess: a window.** Holding a shard's proposals back while one or two of its entries are
uncommitted should make fewer and larger entries. It is in `1913fb1`. At 20,000 puts a second, in three
alternating runs:

| Uncommitted entries for each shard | Masters' cores | Put p50, ms |
|---|---|---|
| any number | 3.65, 3.57, 3.54 | 1.35, 0.96, 0.90 |
| 2 | 3.73, 3.52, 3.58 | 1.32, 0.97, 1.05 |
| 1 | 3.64, 3.54, 3.57 | 1.28, 1.13, 1.08 |

Over 48 shards, a shard seldom has a second entry ready before its first commits, so there is
nothing to merge. It was taken out. What is left is mostly system calls: a master makes a round as
soon as it can, and batches only as much as arrives meanwhile. Pacing the whole master's rounds
trades much latency for little CPU: see [wake-ups.md](wake-ups.md).

## A leader's own disk

etcd's core applies an entry only once the local disk has it. The binding tells it that entries are
stable at once, and holds back only the votes and acknowledgements. So a leader whose disk is slow or
full goes on committing with its followers, and has a second in which to hand over in good order.

## Elections on a starved machine

**The problem.** A fault run on a machine with 12 runnable threads for each core held elections for
over a minute with no fault in force: 2,973 campaigns on one master. Followers campaign 414 ms after
the last beat, and the masters were often not run for that long.

A longer timeout for all would slow every failover. Instead, a master that finds that it was run late
waits longer, by six times that lateness and at most 3 s, and comes back to normal within 6 s. In
`NodeTest.StarvedMastersKeepTheirLeaders`, a simulated minute of starvation took 12 new terms before
and takes none now. Failover on a machine that is not starved is as it was: under 500 ms in
`NodeTest`, whether the leader is killed, paused or cut off. A master that is starved while the others
are not still loses its groups, as it should.
