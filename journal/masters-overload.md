# Masters under overload and stalls

All figures are from `poolkv-bench control`. They are from before masters had [threads](master-threads.md), and
[many-masters.md](many-masters.md) has the last ones of that time.

## The problem

At twice their knee, three masters lost 10,600 leases in 8 s, changed leaders and grew by 41%. Lookups
had a bounded queue, but writes were proposed as they were read. So writes crowded lookups out, and a
round could apply a full window on each of 48 shards while beats and renewals lay in the sockets.

## Two lines, served in turns

Reads and writes now wait in a line each, and a round serves at most 4,096 and 1,024 of them. What was
decided by argument, and not built both ways:

- **Not reading the sockets** would push back for nothing, but renewals and confirmations are in the
  same streams. So everything is read, and refusing must be cheap.
- **A fixed limit** is either too short for the burst after a failover or too long as a standing delay.
  A line counts as overloaded only when it has not been cleared for 300 ms.
- **Refusing a write at the master** wastes the transfer of its bytes, and would abort most of 2 million
  placements after a failover. The master keeps it, and the owner refuses the next ones meanwhile.

## Frames that would wait anyway go as one

A frame costs a master as much as several lookups, and costs a tunnel more. An owner now measures each
link's round trip with its renewals, and keeps its frames apart by as much as that has stood above its
best. A quiet or a merely long link is not slowed.

Both changes are in a1bdb42, so their shares are not known. 200 owners and 3 masters, on eight cores of
a busy machine, one run each:

| | Load | Lookups a second | Puts | Lookup p99 | Frames | Leases lost | Memory |
|---|---|---|---|---|---|---|---|
| before | 1.3 | 492k | 121k | 295 ms | 167k | 0 | 1.35 GB |
| after | 1.3 | 519k | 130k | 32 ms | 102k | 0 | 1.40 GB |
| before | 2.4 | 180k | 234k | 3.1 s | 192k | 19,276 | 2.20 GB |
| after | 2.6 | 625k | 131k | 89 ms | 53k | 0 | 1.47 GB |

The longest gap was 50 ms. With 2,000 owners the tunnels were still saturated at that, so 100 ms was tried
(4ee9c6f). It halved the frames, and far more leases were lost, so it was taken back. It is 150 ms now that
[a late confirmation costs no lease](lost-leases.md).

## A slow master

A master cannot refuse its work as a follower. Among twelve on separate machines, at 2.2 times their
knee, the slowest still let 3,796 leases lapse. So a master whose rounds stay over 25 ms shortens its
turns (83c1481). Twelve then lost none at 3.5 times their knee, but on other machines. With one of three
masters on a core shared with a busy loop, neither version lost a lease in two runs, and their
throughput was the same within the noise. So it costs nothing, and its gain is likely and not shown.

It is not enough for a master that is really starved. One of three, whose host took most of a core
from it, lost all its leases at over twice the knee. Such a master now
[hands its shards over](slow-masters.md).

## Stalls

A five-minute run on tunnels had two elections and 10,513 restarted leases, and nothing recorded why.
Masters now log their own stalls, their leaders' silences and their campaigns. Reading the code gave
three ways in which a short stall cost more than it had to:

| | Before | Now |
|---|---|---|
| A leader's lease lapses | it stepped down 100 ms later | it pauses for a second, and binds no follower meanwhile |
| A renewal comes during the pause | dropped, so the epoch could end | extends the lease, and is answered when it can be |
| Beats have lately been late | campaign after 414 ms all the same | up to 200 ms later, for some minutes |

Waiting those 200 ms always would be simpler, but under load a failover already takes up to 0.9 s.

Two more such runs had no election. In one, a follower campaigned twice during a second in which its
machine sent 324 segments again, while no master and no machine stood still; it won nothing. In the other,
on busier hosts, leaders went unheard for over 200 ms 58 times, and for 354 ms at most. So the stalls are the
network's. Some owners' leases still lapsed, and we wrongly thought that
[only a longer lease](lost-leases.md) could prevent it.
