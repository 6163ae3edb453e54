# A budget for hedges and retries

**The problem.** At the target's rate, five masters refused a third to a half of all lookups. A late lookup was asked again of
four more masters, so the load rose just when it was highest. An owner could have only 128 such quorum reads unanswered, but
that bounded how many were open and not how many were made, and 600 owners could still have 300,000 questions out. Pulls
had no bound at all: a get whose sources failed tried again every 20 ms.

Unless they say otherwise, figures are from `poolkv-bench control --owners 600 --masters 5`, one run each, on VMs with 32 cores
of an EPYC of the Milan generation. The benchmark fills such a machine at half the rate, and its neighbours add much noise, so
only large differences mean anything. [journal/scaling.md](scaling.md) has the final figures.

**The choice** (`d74c752`) is a token bucket that first attempts fill, as in gRPC's retry throttling. One class serves lookups
and pulls, and [protocol.md](../src/owner/core/metadata/README.md#retry-budgets) has its rules. It replaced the bound on open rounds, with its set of
unheard rounds and its queue of keys that were held back.

| Weighed | Why not |
|---|---|
| A longer hedge delay alone; asking only when one master alone is silent | Both were tried first, and neither ended the collapse. Any threshold is crossed once the load is high enough. |
| One bucket for lookups and pulls together | They load different machines. A stopped owner would use up what a stopped master needs. |
| A read fails when the bucket is empty, as in gRPC | A get would fail where it could have waited out a broken link. So an empty bucket only slows a fetch down. |

The [cap on a holder's readers](quorum-reads.md#the-cap-on-readers) stays. In a stampede each owner makes only a few quorum reads,
so no budget of its own can protect the holder.

## A dead master's keys are free

When the link to a leader is down, the quorum read is the only attempt, and that leader is known not to be merely busy. With the busiest
master killed at half the rate, the chains that it affected had these waits over the next five seconds:

| | p99 | Longest |
|---|---|---|
| They draw on the budget | 556 ms | 826 ms |
| **They are free** | 88 ms | 171 ms |

A lease that has lapsed is not enough, since an overload causes that too.

## Wrong guess: that a large bucket is there when a master stops

A stopped master's link stays up. At half the rate, 3 to 7% of lookups were answered by a quorum with nothing wrong, which emptied the buckets
within seconds. When a master then stopped, its chains waited for the election, with a p99 of 670 to 690 ms whether the hedge delay
was 3, 20 or 50 ms. So a leader that is merely late now gets only the top fifth of the bucket (`f73b686`).

## Wrong guess: that nothing waits for a token

At first only lookups filled the bucket. But a key whose leader is out of reach does wait for a token, to ask the voters again. We cut one
owner off from one of three masters, and restarted another during a `get_many`. The waiting keys spent the bucket on the voter that was left, and
never asked the one that came back, while new keys were answered at once. A quiet owner also stayed without hedges for good after any outage.

So the lookups' bucket also gets ten tokens a second, as Finagle's does. If all 600 owners spend those, that is 24,000 questions a second.

| On loopback, one run each | Filled by lookups | And by time |
|---|---|---|
| 100 keys, with the voter back after 4 s | 24 fail at the timeout of 30 s | all are answered after 9 s |
| 100 keys with a master stopped, 12 to 36 s after an outage | 380 to 410 ms | 61 ms |

Keys that were waiting still come free at only ten a second: of 1,000, 77 reached that timeout. A free first question to each new link would end
that, but not the second row, and was not built. The pulls' bucket needs no refill, since a fetch goes on without a token.

## The hedge delay

It was 0.5 ms, to cut the tail of a calm lookup. But a quorum's answer brings no grant and no place in a fan-out tree, and its real use is to
go around a master that has failed. Only the first lookups after a failure wait for the delay.

| Least delay | Pulls after a quorum read that failed, in [a calm stampede](stampede.md) | A starved master: restores' p99, over calm's |
|---|---|---|
| 3 ms (`d74c752`) | 364 and 411 | 1.14 |
| 10 ms (`f73b686`) | 108 and 136 | 1.03 to 1.08, with the rule below |
| **20 ms** (`bf15e68`) | 4 and 0 | 2.6 without that rule, and 1.23 with it |

A starved master answers in bursts, and at 20 ms each burst bought it the whole delay again. So one that has just been silent for long now gets only
four round trips. We first chose 10 ms, because with a stopped master 20 ms makes the lookups' p99.9 4.4 to 4.9 times calm's p99, and the aim is 5. But in six more stampedes at 10 ms,
735 to 2,721 pulls failed, and in two some restores came back short. The simulator gives most of
its owners the old 0.5 ms.
At 3 ms it needed up to 2,000 seeds to catch a quorum rule that was switched off, and now up to 600.

## What a quorum's answer costs

These are nanoseconds on a link thread, timed inside the master while every lookup also went to a quorum, with 40 owners and 3 million keys on a
busy machine. A leader's lookup, which also records a grant, took 1,320 to 1,580 in the same runs.

| | A quorum's answer |
|---|---|
| Before | 1,240 |
| Records are prefetched, as for lookups | 930 |
| And unapplied keys are in a hash table | 940 |
| **And `memchr` finds them by one byte** | 830 |

The hash table also cost each replica about 300 ns for every command that it committed, which would be a fifth of a core at the target's rate.

## Gathering frames

[An earlier trial](quorum-reads.md#under-overload) gained nothing, because quorum reads swamped everything. With the budget it pays (`e1b66c6`). These are
five pairs of runs at the full rate, which is beyond what that machine can do:

| | Frames a second | Lookups served | p99 of each run, in ms | Leases lost |
|---|---|---|---|---|
| Sent at once | 364,000–412,000 | 759,000–1,126,000 | 290, 1,300, 297, 1,770, 887 | 4,303, in one run |
| **Gathered** | 140,000–207,000 | 743,000–1,186,000 | 215, 444, 353, 293, 326 | 0 |

Much of the gain was at the synthetic owners, whose threads fell behind by up to 1.5 s without it. At half the rate it made no clear difference.

The simulator's overload, in which a lookup costs over a hundred times what it really does, then lost leases in most seeds. A master admits or refuses a frame
as a whole, and took more than 25 ms for one frame to be a stall and not load. Now a frame with 32 requests goes at once, and a large frame may take longer.
With either change alone 2 to 3% of seeds failed, and with both none of 400.
