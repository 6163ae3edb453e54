# Saves are shed first, by the length of a lap

**The problem.** A master refused reads once a round of its sockets had held 8,192 of them for 300 ms, and slowed writes only when
its log was half a second behind. A count says nothing of time, so a master with half its cores let renewals wait past their
leases. And it refused the wrong thing: a save costs all five masters a commit and an eviction, and a lookup costs one of them
a few microseconds.

Figures are from `poolkv-bench control --owners 600 --masters 5` at the full rate, one run of 4 to 8 s each, with quorum reads
already on a budget. "One machine" is a VM of 32 cores on which that rate is a little past the knee. [journal/scaling.md](scaling.md)
has the final figures.

## What to measure

| | |
|---|---|
| A link of their own for renewals | They must arrive behind revocations, so the order would have to be rebuilt across two links. Not built. |
| A queue of reads in the master, which renewals pass | It was there before masters had threads. The wait is in the sockets, ahead of any such queue. |
| The owner's round trip | It cannot tell a busy master from a slow network or a busy owner. It [gathers frames](../docs/internals/protocol.md) by it, which refuses nothing. |
| **A link thread's lap** | It is the very time that a renewal waits, whatever the machine, and only the master needs to know it. |

The share of saves rides on `Renewed`, so it costs no message, and the message `Delayed` is gone. That one let an owner have one write on
each shard at a time, which at ten writes a second for each shard sheds little.

| One machine | Lookups a second | Saves a second | Leases lost |
|---|---|---|---|
| Only reads are shed | 709,000 | 285,000 | 0 |
| Saves first | 1,178,000 | 194,000 | 0 |
| Masters on 9 cores of their 19, only reads are shed | 781,000 | 261,000 | 13,732 |
| The same, saves first | 1,143,000 | 88,000 | 0 |

We first went by the shortest of three laps (eca77cd), as CoDel would. Laps vary so much where cores are short that reads were refused
while most saves went on. The median, and no saves at all after a lap that could refuse a read (cba1b04), did better on separate
machines with two cores for each master: 1.4% of the lookups were refused and not 4.4%, and a put's p99 was 1.0 s and not 1.5.

Two things were tried against the simulator and lost leases there: letting a lap that follows a short one serve reads for 400 ms, and
answering every question of a quorum read however long the lap.

**A wrong guess: that a bare abstention would do for such a question.** It did not count as an answer, so after a leader's death the owner
asked again, behind two million writes, and chains waited 1.5 s. With the voters named in it a restore stops at once, and the longest
chain took 0.8 to 1.0 s.

## Heartbeats

Six link threads are needed at the full rate, where the default gave three. But with six on each master and 9 cores in all, 9,552 leases were
lost. We take it that the consensus thread, with a third of a core, let its own leases lapse: with the link threads at a lower priority, none was lost.

Heartbeats also travel behind log entries, of which each shard had up to 128 KiB under way. By our estimate that is 0.3 s of work at the full rate, and a
leader's lease is 0.38 s. The window now halves whenever the lease is short. We did not measure that apart from the other changes. A window of up to 512 KiB gained nothing.

## What the lower priority costs

At half the rate, five masters on one machine had become slower than at 832a25f. So we switched one thing off at a time, in three rounds on
a quiet VM with 32 cores (`control --owners 600 --masters 5 --keys 500000 --duration 3 --load 0.5`). Times are in ms.

| | Lookup p50 | p99 |
|---|---|---|
| 832a25f | 3.4, 3.2, 2.6 | 20, 16, 14 |
| Now | 6.2, 5.6, 6.5 | 26, 24, 26 |
| No gathering of frames | 5.0, 5.0, 6.7 | 23, 23, 27 |
| A hedge delay of 0.5 ms again | 7.7, 6.4, 7.6 | 48, 31, 35 |
| Link threads at the usual priority | 3.4, 2.8, 4.2 | 20, 16, 20 |
| Three link threads | 3.5, 2.3, 4.8 | 18, 11, 27 |

Our first guess, the longer hedge delay, was wrong: it helps. The lower priority is most of the cost. Without it, no lease was lost at 1.5 times the
rate or on 9 cores (three runs each) or on 6 (two), and fewer saves were refused. But with 2,000 owners one run of two had nine elections and lost
18,000 leases, against none with it. So it stays. The next thing to try is to lower the priority only once a thread sheds saves, and not as soon as it is crowded.

## Threads

A master starts one link thread for each 100 owners, on up to three quarters of its cores. Moving links between threads by their measured load was
weighed and not built: where masters share a machine every thread looks busy, and three threads or six made little difference there.

## What it cannot see

A queue in the network is not in any lap. On machines whose tunnels carry about 75,000 packets a second, 600 owners lost some 110,000 leases in
15 s while the masters used half their cores. Gathering frames at the owners cured that. With 2,000 owners those tunnels are still too slow, and leases are lost.

## An idle master

Raft's own heartbeat went to Go and back for every group and follower, twenty times a second, and the consensus thread woke every 10 ms for
evictions that never came. Without those, an idle master took 2.7% of a core where it had taken 4.9%, side by side on a busy machine. The rest is
about 450 wake-ups a second, for heartbeats, renewals and timers. To reach 1% would take fewer heartbeats, and so a slower failover.

## The test

`poolkv-sim --overload` charges a link thread for each message, and asks 1.5 to 2.5 times what the leaders can answer. It requires that no lease
is lost, no term changes, saves are shed, and all is served again two seconds later. Carried back to 832a25f, it failed on each of the 13 seeds that
ran. Its first version put half of the load on one link, and made a refusal cost a tenth of a lookup. Reading alone then filled a thread, which no
shedding at the master can cure, so it was made milder.

## Refusals take time too

With [one leader](one-leader.md), that load falls on one master. A lap served reads for its 250 ms and then went on refusing, and 3 of 100 such seeds lost a lease.
Reads now stop earlier by as much as laps have overrun, and none of the 100 did. Where reading alone fills a thread, that still cannot help.
