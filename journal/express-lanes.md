# Nothing that keeps a lease waits behind the load

**The problem.** With [laps](load-shedding.md), five masters no longer collapsed, but they refused a tenth to a quarter of all saves at the target's rate, and
still lost leases. A renewal could wait 250 ms behind lookups, and a heartbeat behind log entries. The link threads' lower priority, which protected the
heartbeats, made a calm fleet slower than at 832a25f.

Figures are from `poolkv-bench control` with 600 owners and five masters, in single runs of 8 to 12 s on separate machines unless they say otherwise. Those
machines' hosts took anything from none to three of a master's eight cores, so only large differences mean anything. [docs/scaling.md](../docs/scaling.md) has the final figures.

## Renewals

| Weighed | |
|---|---|
| A link and a thread of their own, with each `Renewed` naming the last revocation | It doubles the links, adds 5% to the frames of 600 owners and 25% to those of 2,000, and changes the lease protocol. It still waits for the shard's lock. Not built. |
| A window of lookups at each owner | A renewal then waits for all owners' windows, so the window must adapt to the fleet's size. Not built. |
| **A queue of reads in the master, which renewals pass** | Only requests are reordered, which `grants.pml` already allowed, and answers stay in order. |

We had once rejected that queue because the wait is in the sockets. That is so only while a thread serves as it reads. Reading is cheap if frames
are few, and they are few if an owner waits for the answer to its last one. That is Nagle's algorithm, and it replaced a gap that was guessed from the round trip.

With each master on two cores, a lookup's p99 is 600 ms and a renewal's 32 ms. No lease was lost, with the lower priority or without, so that is gone.

## Wrong guess: that the link threads were short of cores

The queue alone made lookups slower. Link threads had thousands of reads waiting while they used a third of a core each, and the machine was 40% idle. Each request
took its shard's lock up to three times, and every thread needed all ten locks. So whenever a holder lost its core, all the rest soon slept behind it.
A thread now sorts all that it has read by shard, takes each lock once for each step, and leaves a shard that is in use until last.

| At the full rate | Lookup p99, ms | Renewal p99, ms | Saves refused a second | Leases lost |
|---|---|---|---|---|
| 832a25f with only a budget, gathering, and no master called slow | 2,080 | 241 | 25,000 | 14,102 |
| Laps (3b8f549) | 177 | 122 | 8,300 | 0 |
| The queue and Nagle's algorithm | 367, 456 | 46, 51 | 7,900, 13,800 | 0 |
| **And served shard by shard** | 67, 59 | 37, 33 | 0 | 0 |

The last row has two more changes. The hedge delay had gone by the renewals' round trips too, which were now far shorter than the lookups', so quorum reads had
quintupled; it goes by the `Pong` instead. And the window of entries was fixed, as it is now.

Then we switched off what had been added to live with the locks. Without polling, `SCHED_BATCH` and long time slices nothing was clearly slower, so a link thread is now always scheduled alike.

## Heartbeats

At 1.5 times the rate, leaders went unheard for up to 820 ms while their threads were running, and 30,000 leases were lost. Their beats were behind entries.

| | |
|---|---|
| Halve the entries under way while the lease is short (3b8f549) | A lease is also short on a slow network or a noisy host. The window then capped the saves: a put's p99 was 690 ms, against 95 to 160 with a fixed one. |
| Every beat on the second link | A promise also says how far a follower has applied, and snapshots rely on its order. |
| **A second beat on the second link, only to a voter that owes an answer** | No lease was lost at 1.5 times the rate, and an idle fleet sends none. |

Votes still travel behind entries, since the rules for rejoining rely on their order. When two masters were lost under 2 million placements, campaigns timed out and met
their rivals, and the last election ended after 3.5 s. With the survivors keeping only 16 KiB under way meanwhile, it ended after 1.5 s.

## The consensus thread applied its own entries

With 21 million keys, 6% of the saves were still refused, and consensus threads stood still for 150 to 200 ms. A leader waited for its apply threads before each round and each message,
so a busy one did their work, behind the link threads' locks. It now lowers the commit index in its messages to what is finished, and waits only for a change of members.
Its thread fell from 0.5 cores to 0.4, a put's p99 from 2.1 s to 0.34, and no save was refused. Entries are also rationed to 1,000 a second and not 2,000, which had saved that thread a fifth.

## What a review found

Each has a test that failed before. None was timed at the target's rate.

| Flaw | Remedy | Also weighed |
|---|---|---|
| A `Pong` counted as a sign of life. Every lookup brings one, so a leader that was cut off from its followers never counted as failed: each lookup waited the hedge delay, and had only a fifth of the budget. | It gives only the round trip. | |
| With its ordinary lanes dead and its express lanes alive, a leader kept its lease and committed nothing, until the links timed out after 4 s. | An express frame counts only within a second of an ordinary one. | Moving the ordinary lane to the other link spares the election, but only a daemon could do that, out of the simulator's sight. |
| Laps had given each link a share. In one queue, an owner that flooded its link had the others' lookups wait behind its own, and then refused. | A link has 8,192 places in the queue, which leaves the order as it was at the target's rate. | Serving the links in turn would change the order, and the standing wait, at every load. |
| A full queue refused reads by their number, while their waits could still be short enough to admit saves. | No save is admitted in an interval in which a read was refused. | |

## Tried and not taken

These ran three times each on one machine with 32 cores, before the last change. Times are lookups' p99, in ms.

| | Half the rate | Full rate | |
|---|---|---|---|
| As it is | 37, 33, 43 | 66, 88, 88 | |
| After a `Pong`, rest for twice the time that it had queued | 40, 43, 39 | 90, 152, 109 | On separate machines it gained nothing with 600 owners. With 2,000, whose frames fill the tunnels, it lost 19,000 to 47,000 leases and not 135,000 to 322,000. |
| Link threads at nice 3 | 51, 43, 53 | 102, 149, 116 | |
| A link thread for each 150 owners | 34, 46, 40 | 131, 186, 121 | With one for each 200, another VM had 23, 13, 11 against 21, 26, 26 at half the rate. But a master with cores of its own then misses its aim. |

## What is left

Frames. A chain asks 4.35 masters, so the full rate is about 270,000 frames a second each way. At half the rate the link threads of five masters already use 11 cores and the
synthetic owners 10, and in a profile no function of ours had 3% of a link thread's time. Most goes to the kernel's TCP, wake-ups and TLS. Only fewer masters for each chain would change that:
[fewer leaders](master-threads.md#tried-and-not-taken-one-master-leads-everything), which is worth another try now that a leader does not apply on its consensus thread.

An idle master takes 2.6% of a core, in 430 wake-ups a second of about 60 µs each. Its profile is flat, so only fewer heartbeats and renewals would bring it to 1%.

## A gap that small fleets paid for

The gap between rounds was doubled for 600 owners, in the belief that a small fleet never waits for it. Eight owners in a flood do, since they write to every shard in every round: the median put
with room went from 13 to 22 ms to 23 to 27. Holding frames back, the spinning lock and acting once on a run of pulls were each suspected, and switching them off changed nothing. The longer gap is now only for fleets
of 100 owners or more. On one Xeon, in two alternating pairs, that took the median from 18.5 and 18.7 ms to 9.7 and 9.5, and the p99 from 28 to 20. The threshold itself is a guess: nothing between 8 and 600 owners was timed.
