# What the slowest encrypted restores wait for

**The problem.** A restore's p99 [missed its aims](sealing.md), most of all on the conversations and with 32 hosts (`agents-wide`).

**Nothing here was kept, and the aims stay missed.** The stopwatches, the switches and `bench/restore_trials.py` are in the commit "Try switches and stopwatches for encrypted restores",
which the next one reverts. Figures are from a VM with 32 EPYC cores, over loopback, with mirrors, the spool and the stopwatches. Under 1.4 core-seconds were stolen from each run, unless it says otherwise.

With 32 hosts the p99 is now 23.4 ms, and on the conversations 6.9. That is one run each. memcached was not run beside them: against [its 29.6 and 7.2 on another VM](encrypted-figures.md) they are 0.79 and 0.96.

## The path

These are means in ms over the slowest 2.5% of the restores, along the link that ended last.

| | 32 hosts: 51 MiB on 15 links | Conversations: 12 MiB on 5 |
|---|---|---|
| Before the call: the replayer's lateness, and any `match` | 1.0 | 0.4 |
| Until the first loan: the owner's queue, and the lookup | 1.3 | 1.2 |
| Until the last loan, if there are several | 2.7 | 0.2 |
| **Until a thread of the worker takes up the link** | 6.3 | 2.1 |
| Until its first byte | 2.0 | 0.7 |
| **Until its last byte** | 8.2 | 2.1 |
| Until the call returns | 1.8 | 0.6 |
| All | 23.2 | 7.2 |
| Of which that link's thread was running | 2.4 | 1.3 |

**So the lookup is a small part, and the cipher a smaller one.** The link that ends last waits three or four tenths of the time for its thread and its first byte. With 32 hosts, that thread then runs for under a third of the time that the bytes take.
We take both for [waits for a core](waiting-for-cores.md), its own and its sender's, but did not trace the scheduler again. The first also includes whatever the call copied before, and starting threads.
Hardly a value lacked a link (0.1%) or a slot of the spool (0.5%). A sender's first step, in which it takes the owner's lock and answers the asks, took 12 µs for each 256 KiB.

## The roofline

With 32 hosts, 256 KiB cost the sender 88 µs on its core and the worker 113. Plain links cost 41 and 97, in a run from which 25 s were stolen. Sealing takes 48 µs by the clock, and [18.5 in a small program](sealing.md#the-bottleneck-now).

So 51 MiB are 41 ms of work. On the 19 cores that are idle on average they would take 2.2 ms, and the longest link alone takes 3.2. With the lookup that is **about 4.5 ms, a fifth of what they take.**
Here all senders and workers share one machine's cores and memory. In a fleet they would not, so this case probably overstates the wait. Nothing was measured between machines.

## Trials

Each switch was on or off at random in each 20 ms, and its effect was fitted over the restores with 16 remote blocks or more. These are changes of the wait in per cent, one for each run, and each is uncertain by 2 or 3.

| | 32 hosts | `agents-fast` | Conversations |
|---|---|---|---|
| A loan's links are evened out | +2, −3, +5, 0, −4, −6 | −1, 0 | 0 |
| 1.7 times as many links | +7, 0, +4, −1, +6, +4 | +2, −3 | +7 |
| The caller wakes all its helpers at once | +3, −4, −2, +5, +6, −1 | −1, −8 | +8 |

**Evening out was our best guess, and it was wrong.** The planner chooses each value's holder before it has seen the later values, or knows who has spare links. So with 32 hosts a long read's longest link has 26 blocks where its share is 17.
Two passes that move values to the other holder make that 21. Yet in whole runs the p99 went only from 23.4 to 22.7. The link that ends last had 19 blocks of a longest 28: it is the unlucky one, and not the long one.

**Fewer handshakes gain, at a cost that we did not measure.** A source gets a spare link for each 16 MiB that it has lately been asked for. With 32 hosts that makes 2,000 handshakes in the seven seconds that are timed.

| In turns, with the three switches at random | Restore p99, ms | GB a core-second | Handshakes |
|---|---|---|---|
| 32 hosts: a link for each 16 MiB | 25.2, 22.6, 25.1 | 0.452, 0.478, 0.450 | 2,550 |
| For each 64 MiB | 23.5, 21.3, 22.5 | 0.506, 0.497, 0.493 | 860 |
| `agents-fast`: 16 MiB, and then 64 | 17.2; 16.7 | 0.382; 0.390 | 107; 175 |

The switch for more links flatters that: without it, 16 MiB gave 23.4 ms and 0.471. So the gain is about 5%. It was left out, since these handshakes belong to a fleet's first seconds, and the links then stay.
And a lone large restore in a quiet fleet would have a quarter of the spare links for good.

A first series was void, since the VM's host took up to 89 s from a run. It had larger receive buffers, quicker warming of links, more patience, no spool, and buffers that helpers touch as they start.
Its one quiet run with 32 hosts had no spare links at all, and gave 23.3 ms and 0.508.
**Some runs of that series collapsed.** With 25 s stolen the p99 was 778 ms, 17% of the loans were second attempts, and 8.5% of the saves were refused. Another run with as much stolen, on plain links, had 40 ms. No answer was wrong.

## What to try next

1. Trace the scheduler with 32 hosts, to split the wait for a thread into waking it, starting it and earlier copies. A worker of that case makes only nine restores, so its first ones weigh on the p99. Run it for longer, too.
2. A chunk's buffer is fresh far too often. The last link of a slow restore had about 70 page faults, which is one whole buffer, and the conversations have nine for each 256 KiB. Buffers belong to threads, and helpers take turns.
   One stack of them for the process would keep a few warm. We estimate 0.25 ms, or 3% on the conversations.
3. With 32 hosts, up to a fifth of the slow restores have a further loan, which begins only when all links of the last have ended. It could begin at once. That is up to a tenth of their wait.
4. Find out why a fleet that is short of cores collapses: whether second attempts and new handshakes feed each other. By reading, not by trial: a repeated loan draws on no
   retry budget, its patience does not stretch on crowded cores as a pull's does, and its holder has already sealed what the first was to bring.
5. A lone cold 256 KiB and 32 MiB were not looked into.
