# Leases that lapsed with nothing down

**The problem.** In two five-minute runs of 600 owners, 1% and 0.25% of the serving leases lapsed, though
no master stood still for more than 173 ms. A lapse stops an owner's local hits on that shard. We blamed the
network, and thought that only a longer lease could help, which every overwrite after a failure would
wait for. Nothing recorded why a lease had lapsed.

## A fleet in miniature

A full run takes 88 machines, which is too dear to try things on. But a master sees only its own links. With
`poolkv-bench control --slice 0.0625`, all 600 owners make their whole requests and send a sixteenth of
the keys, so three masters get frame for frame what any three of 48 would. That takes 6 to 8 machines. The
benchmark also times every renewal now, and tells a lease that paused from one that its leader gave up.

A slice is kinder than the fleet, whose slowest machine sets the pace: a lookup's p99 was 34 to 105 ms on
four sets of machines, and 132 ms on the 88.

## Wrong guess: lost packets

The tunnels lose none. Every segment that was sent again had arrived the first time. A healthy slice
kept all its leases at ten times the load.

The guess was still worth something. A control link has a packet or two in flight, so TCP notices a
loss only by its timer, which starts at 200 ms and doubles. The links now start at 50 ms, and do not
double at first (f561c3f). With packets dropped at random on loopback, 150 owners for 30 s, the two versions
side by side, one run each:

| Dropped | | Lookup p99 | Longest | Leases lost |
|---|---|---|---|---|
| 1% | before | 21 ms | 1.57 s | 2 |
| | after | 17 ms | 0.16 s | 0 |
| 5% | before | 250 ms | 1.61 s | 14 |
| | after | 67 ms | 0.26 s | 0 |

## The master refused them itself

With one master among busy loops, 326 leases lapsed on a machine whose slowest renewal took 458 ms. That is well
within the 800 ms that a lease has to spare, so the master had held its answers back. The likely reason is our
own rule: no renewal while a revocation is 500 ms overdue. A revocation and its confirmation each wait
for traffic to ride with, and then for the master's lap of its sockets. So a slow master punished its
owners for its own slowness.

The rule was there so that an owner that renews but never confirms cannot hold a key up for ever.

| Option | A slow link may take | A key waits at most |
|---|---|---|
| The rule as it was | 0.5 s for a confirmation | 1.5 s |
| Overdue after 1 s. Not built | 1 s | 2 s |
| A longer lease. Not built | more | more, and after every failover too |
| **No rule: wait for the lease that stood when the revocation was sent** (0258c37) | any time | 1 s |

The last is safe because renewals share the link with revocations. Whatever extends the lease further
arrives behind the revocation, so an owner has either obeyed or stopped serving. The plan needed the rule
only because it gave renewals a socket of their own. `grants.pml` has the order as rule 18, and finds a
stale read without it; the `late-` scenarios try it on real processes.

It also let a congested link's frames be 150 ms apart, where 100 had had to be taken back. With 2,000 owners
on a slice, one run each, at the full load: a p99 of 353 ms and no refusals, against 404 ms and 4% refused
(though that run also had two [handovers](slow-masters.md)).

## The root's leader

It answered each of 3,000 heartbeats a second with the list of masters and 48 owners' loads, over 5 KB,
and has shards of its own to serve. Beyond 128 owners they now take turns, unless there is news (119bd1b).
At 600, an owner hears of each other's load every 12 s and not every 2.5, besides what it learns when it
stores there. On a slice, with the prompter resending, the knee rose from just under 5 times the load to just
over; one run each.

## The outcome

Five minutes at c880160 lost **no lease of 57,600**. The slowest renewal took 701 ms, so the margin on
such a network is thin. The changes went in together and the machines were others, so we cannot say which
change the full fleet needed. The old rule is the one cause that a test reproduces without packet loss.

## A second failover inside the first

With a master cut off, overwrites took up to 2.8 s, against 1.5 s when it was killed. The logs showed
why. Its followers lost touch at different moments, so the wrong one won, and handed over to the right one
a second later. That one waited out the old leases all over again. A stand-in now stays for 5 s
(8cab51f): 2.54, 2.59 and 2.78 s became 1.52, 1.53 and 1.55 s.
