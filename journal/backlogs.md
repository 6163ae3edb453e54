# Going around a slow owner

**The problem.** With one link of twelve limited to two thirds of its demand, the other hosts' p99 went from 19 to 101 ms, and the status said "Healthy."
Neither the choice of a source nor placement knew of load.

## What to measure, and where

| Option | Why not, or why |
|---|---|
| The bytes that wait in a source's sockets | Once all avoid a slow link its queue is empty, and yet a block of 256 KiB takes 14 ms on it. The readers would come back at once. Not built. |
| The kernel's busy time or delivery rate for each socket | The first counts delayed acknowledgements, and neither sees a lack of cores. Not built. |
| Each reader times its own sources | Each pays for finding out, and again for each later try. A reader that is slow itself blames all. A rough trial did this. |
| **Readers time, and the source counts their votes** (`45e6072c`) | A few slow transfers tell everyone, and the owner's own saves keep the figure fresh while no reader comes. |

The figure is the time for one more MiB, and not a count of bytes, so it covers a queue, a slow link and a busy host alike. Each peer has one vote, or a host
that fills its own link with a long restore would make all its sources look slow. The time rides with the `Done`, and the figure with each reply, so neither wakes anyone.

"Slow" is relative to the median owner. So when every node is overloaded nothing changes, and nobody is probed.

An owner with much room is swamped by what it pulls in, which its readers do not see. So it times the saves that it pulls, in the same way, and gives the worse of the two figures.

## Figures

Twelve owners ran a chat load on **four cores of a busy machine**, and one link was cut to 150 Mbit/s. Each figure is one run: the other hosts' p99 over the next 20 s, as a multiple of calm's, which was 9 to 12 ms.

| | |
|---|---|
| No link is cut | 1.15, 0.88 |
| With one threshold | 1.68, 1.21 |
| A slow owner stays so until its figure has halved | 2.94, 1.33, 1.39, 1.32, 1.74 |
| And a small block's wait for its first byte counts, and suspicion only 2 ms (`02fdd3f8`) | 1.65, 1.37 |

So the aim of 1.5 was met in five runs of nine. The status named the owner in each of the four runs in which we looked, and hits stayed within half a point of the control's. Three to six restores pay in full,
30 to 280 ms, in the first second. Most later slow ones come in bursts on several hosts at once, which suggests the machine. We have no record of why one run took 2.94.

Four empty owners that joined such a fleet received no more than the others from five seconds on, but the p99 of the first ten was 1.8 times calm's. That was one run, with their start on the same four cores.

## Wrong guesses

- *One threshold would do.* An avoided link has no queue, and short bursts pass its limiter, so its figure dipped from 50 to 10 ms. Readers came back three times in 20 s, and the p99 was
  1.68 times calm's. An owner now stays slow until its figure has halved again.
- *Suspicion can stay a tier of its own.* After a false alarm the quick holder would lose its reads to the slow one. So both are now delays,
  in one ranking for loans and for pulls (`source_delay.h`).
- *Every suspicion can cost 2 ms.* A dead owner then came before a slow one on each read, and `poolkv-sim --zones` saw the p99 go from 3 to 14 ms on 6 seeds of 30.
  A suspect now costs as long as it is known to have been silent.

## What was not replaced

We had hoped to drop the ration of bytes in flight, the clog detector or a cap on readers. The ration protects a reader's own link, of which a source's backlog says nothing, and the detector judges one connection.
The two caps could share one class if that on direct readers went by a window of time, but it would then admit more readers just when transfers are slow. So all three stay, and direct reads are still outside the ration.
