# A master that is slow but alive

This is history: [who-leads.md](who-leads.md) tells why most of it was removed.

**The problem.** A restore asks a third of 48 masters, so one slow master sets the whole fleet's p99. Raft
does not mind it: its beats still arrive. With three busy loops beside one master of a
[slice](lost-leases.md), the lookups' p99 rose from 40 to 250 ms, and with nine a put took 11 s. When
it happened to lose an election all was well at once, until it was handed its shards back.

## What to measure

| Signal | |
|---|---|
| Its own rounds | blind to its sockets' queue and its network |
| The kernel's run-queue time | blind to the network, and to a host that steals its cores. Not built |
| The standing delay that owners see, which they report for pacing anyway | sees everything, but only once it leads something |

We began with the owners' median (2a64ed4), and each trial added to it:

- **The wait in its line of reads** (c3398a5). Renewals pass that line, so a master with a quarter of a
  core refused lookups by the thousand and still looked tolerable.
- **The lateness of its own timers** (aab7e76), four times over (935582f). A standing delay is the best of
  three round trips, which flatters a master that is run in scraps. And it is the only signal left to a
  master that leads nothing. The [independent check](independent-check.md) found both.

## When to give way

Only to a master that is far better off, since where all are overloaded a new leader only adds to the work.
For a while the numbers were 50 ms, a quarter of it, and a group every 200 ms (c880160). They did harm.

- On a slice with 2,000 owners, two groups changed hands in an even overload, because an heir's lag had dipped
  for a moment. Lags are now smoothed before they are compared (a1594ee).
- On 48 masters with 2,000 owners, masters with lags of 54 to 88 ms gave away both their shards within a
  quarter of a second, to heirs with a quarter of that. Near the knee that is no spare room: the heirs went to 0.6
  and 1 s, handed over in turn, and lost elections. There were 40 such handovers, and far more leases were lost than in the
  run before, which had none.

Now it takes 100 ms and an eighth, and the next group waits for up to 2 s, the less the worse the lag
(98e72b5). None of the first handovers of that run would have met this. Slices with 600 and 2,000 owners then made no
handover at up to three times their knee, but the full fleet has not been run again.

The price is that a master with a quarter of a core may keep its shards, at a p99 of 80 to 230 ms, and that
one with 16 shards takes 9 to 35 s to shed them all.

## When to take them back

A master with nothing to lead looks well, so the only test is to try it. Each try of a starved one cost
3 to 6 s of slow lookups. So it rests for 20 s, twice as long after each relapse, and for as long as its
timers run 10 ms late. A healthy follower's ran 0.5 ms late, one with a third of a core 2 to 3 ms, and one with
a tenth 10 to 30 ms.

## The outcome

One master of three is left a tenth of a core, on one machine, with 300 owners and 8 s for each step:

| Lookup p99, one run each | As it begins | Next step | Three times the load | Again |
|---|---|---|---|---|
| Before (cb1accd), which lost an election | 6.0 s | 11 ms | 37 ms | 41 ms |
| Handing over, and back after 20 s (2a64ed4) | 2.7 s | 11 ms | 519 ms | 5.7 s |
| Not back while starved (aab7e76) | 1.1 s | 8 ms | 21 ms | 16 ms |

The first row was lucky: on separate machines a master without this took its shards back, and leases were lost in five
steps of six. There, at 98e72b5, a master beside nine busy loops gave way after 4 s, and no lease was lost after the
new epoch that this began.

## One mechanism where there were three

All of the above was replaced when masters got [threads](master-threads.md). The lag had three sources, two of which went with
frame pacing and the lines of reads. Its own memory and its own way of choosing an heir stood beside those for
[a leader that owners cannot reach](health.md).

Doing without was weighed first, since quorum reads now go around a slow leader. But saves do not: nearly every saved chain
has a key on each master, and grants come only from leaders. So a starved master must still give way.

Every owner already checks in with every master five times a second. That round trip crosses the network, a link thread and
the consensus thread, and it exists whether or not the master leads anything, which is what the three sources had been
added to cover. An owner that finds one master far later than the others says so in its next check-in, and is then left
out of that master's reach. The rest is the rule for reach, unchanged.

The owner keeps one number for each master, a debt that late answers raise and prompt ones pay off. It gives all three
behaviours that had needed rules of their own: one stall moves nothing, a master that is run in scraps stays slow between its
prompt answers, and one that was slow for long is not tried again at once. The scenarios `slow-masters` and
`starved-master` pass as they were. What is lost is the doubling: a master that is overloaded only when it leads is now
tried again every 20 s or so, and not ever more seldom.

**A wrong guess:** that comparing each answer with the other masters' answers of the same round would be enough to ignore an even
overload. With 500 runnable threads on 32 cores, every master was now prompt and now 400 ms late. Each came to be slow in turn, and
three masters handed groups over 1,200 times in a few minutes. An answer is now compared with the others' smoothed round trips too,
and a prompt one pays off more where the others are slow. In `SlowMastersTest.NoneIsSlowWhereAllAreErratic` a master was slow in 99.9%
of the rounds before, and is in under 2% now.

## A blind spot of the CPU clock

A late tick counts as starvation only if the process had under half a core since the last one. A master with several busy threads can use
that much just before it is stopped. We stopped one for 100 ms in every 150, for 30 s. With idle link threads it led groups for 2% of that
time. With four that spun, as a stand-in for load, it handed them over once, got them back, and led for 83%. At 100 ms in every 125 it gave them up.

This is not mended. Subtracting what the last punctual tick used would leave the rule as it is for a steady share of the cores. But where that
share swings it would call busy masters starved, and so it must first be measured at the full rate.
