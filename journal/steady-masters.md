# Masters that stay steady under load

**The problem.** Loaded masters [lost leases and moved groups](full-rate.md), lookups crowded out all saves, and a failover refused lookups. [Five fixes](bugs/43-groups-go-round.md) had each made one handover rarer.
This time we traced the leases. Most were lost with no change of leader. Unless a section says otherwise, figures are one run on five cores of a very busy VM, so only large differences count.

## Late renewals

Three masters, each on one core beside 12 busy loops, under 300 owners. A link thread then gets 7% of a core.

| | Seconds | Leases lost | Epochs ended | A renewal's p99, ms | Puts a second |
|---|---|---|---|---|---|
| Before | 15; 8 | 37,000; 10,496 | 35,065; 98 | 2,777; 954 | 400; 3,000 |
| The first three changes below, and saves shed only as reads are | 12; 8 | 17,200; 0 | 0; 0 | 984; 515 | 5,100; 5,400 |

1. **A late renewal ended its epoch.** That sent the next one to the writer, made the owner send its writes again, and began an audit, all in the midst of the overload. But an epoch has to end only if its revocations are skipped.
   The leader now goes on sending them for 4 s, and merely does not wait for them.
2. **An owner repeated a late renewal every 25 ms**, which is eight times the frames, from every owner at once. It now does that only for an epoch's first.
3. **A round read at most 128 links.** So a thread with more sent notices by themselves that could have ridden with answers.
4. **Each check-in's answer was a frame of its own**, from the consensus thread. We put that at a sixth of a starved lap. The link thread now sends it with the renewals.

These were not measured one by one. With all of them, bug 43's test passed six times of six.

## Late heartbeats

With five masters and 12 busy loops on one core, real owners still lost leases. A leader renewed nothing while its own lease of 380 ms was over, though a successor outwaits whatever it could have given in its last sure moment.
It now gives that much. Of the floods beside 12 loops, two of two had cost leases before, and none of three afterwards.

**Beside 32 loops every owner still loses them**, though no leader changes. A master then has 2.7% of a core, and a heartbeat's round trip takes 450 to 800 ms. Only longer leases would mend that, and every failover would wait for them.

## Handovers

| Option | |
|---|---|
| Hand the grants over with the group | Megabytes for each shard, and the new leader must queue revocations for owners that have no link to it yet. Not built. |
| **Workers keep the old lease until the saved copies have new grants** | Chosen. A new leader already waits for old leases, so it takes one flag in the renewal. |

It is a small gain. Caches still need a lookup each, and holders follow no hints meanwhile. Overwrites on that shard wait for the slowest owner's audit, which is up to a second, where they had waited a round trip.
At first only a lease with 600 ms left was kept, and 2,000 loaded owners then lost 71% of theirs in three handovers. Now any is, unless the last leader's link is down.

`grants.pml` has this and the pause as rules 25 and 26. With either left out, the simulator read a stale value within 100 seeds. It did not catch a renewal that was not shortened, so `LanesTest` has that.

## Saves and reads

| When laps grow | |
|---|---|
| All saves go first (before) | At eight times what five cores carry, 200 puts a second were left. |
| Saves lose only the share that reads do (4630edc2) | 28,000 were left. But with two leaders and 3 to 8 cores stolen, 1 to 6% of the lookups were refused at the plain full rate. |
| **Half of the saves go first, and the rest as reads do** | Chosen; see [the figures](full-rate.md). |

Writers at a niceness of 6 looked good with two leaders: at twice the rate, 0.1% of the lookups were refused in place of 10%, with as many puts. With five leaders on three cores we saw no difference.
A writer that loses its core also holds its lane's lock, so we left that out. It deserves a proper trial.

## A failover

- A quorum read was one message for each key and voter. A shard's keys now share one. With one leader of six shards and 60 owners, the p99 in the 4 s after a kill went from 91 to 63 ms, and from 509 to 299 with a burst. That includes the first changes above.
- Followers that had seen stalls gave a killed leader up to 3 s more, though its link had closed. They no longer do.
- **The benchmark had three faults.** Its owners kept every key that a quorum had answered, asked the new leader again, and refused lookups once 8,192 had gathered. It chose its victim during the burst, and in three runs of six
  no owner lost a lease, so it must have killed a master that led no shard. And 46 owners on one thread made their burst in steps that kept their own lookups waiting for up to 1.2 s.

## On separate machines

**The question.** Five masters of 8 cores on separate machines moved about a hundred groups in five minutes, and no load on one machine has done the same.
Which rule moves them there, and do leases and leaders hold once a late renewal ends no epoch? Now that chains have tags, should all five lead? And are 15 shards better there too, as [on one machine](tags.md#at-the-full-rate)?
That takes five machines for the masters, and twenty of 2 cores for 30 owners each.

**It was one sick machine, and our eagerness to use it again.** In two minutes with 17 million keys, 36 groups moved, all to or from a master whose host took 59% of its time. It heard everything late, and stepped down.
Its own ticks were on time, so it counted as well, and got its groups back after 5 s. Two seconds later it stepped down again.

- No group now goes back to a master whose promises have trailed the quorum's in the last 5 s.
- Owners gathered frames by the median master's round trip, and sent any long chain at once. A master that is far behind now gets a frame every 50 ms, whatever the others do.

Each master was only 12 to 43% idle, and its tunnel's thread 75% busy, so fewer leaders were not tried again. [The final runs](full-rate.md) came after these changes.
They show that the first is not enough: a master was twice given its groups back, and lost them again minutes later.
