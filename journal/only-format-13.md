# Release 0.5 speaks only format 13

**The problem.** Release 0.4 ran beside 0.3. Until `poolkv upgrade finish` it had to behave so that 0.3 could follow, and that left nine ways to lose values:
[1290](bugs/1290-what-0-3-did-not-note.md), [1412 and 1413](bugs/1412-1413-a-root-of-0-3.md), and the rests of 703, 723, 841, 842, 850 and 955. The client of 0.3 was admitted too, and
[saves wrong bytes under asyncio](bugs/K15-a-call-that-misses-its-cancellation.md). No change to 0.5 can mend a program of 0.3.

**The choice.** Refuse those programs, and delete what only served them: the notes of runs, the search of /proc for keepers, pins that were written ahead of a move,
rows without tails, labels without lists, and the owners' tests of the fleet's format. Decoders stay, and so does every condition on how an old log entry is applied.

## A new daemon in a fleet that still runs

Release 0.4 raised a fleet of format 11 as soon as it led the root. That was safe only because it could then serve 0.3. A master of 0.5 that did so would cut off every owner of 0.3, and close the way back.
As a mere follower it could still come to lead a shard, which no owner of 0.3 could then reach.

| Option | Verdict |
|---|---|
| Refuse to start on an old disk without a flag. | An operator who adds the flag to go on is where they were, and a master that has only missed the rise would need it too. |
| Listen for some seconds at the start, and exit if an old daemon is heard. | One forgotten owner would keep a master that only lags out of a fleet that has risen long ago. |
| Ask each peer for the fleet's format. | Masters of 0.3 cannot be asked, and a new message would begin format 14. |
| **Go by the oldest format in the peer's greeting.** | A daemon of 0.4 offers 12 until its fleet has 13, and one of 0.5 never does. So the greeting tells them apart with no new field. |

While its own disk is older than 13, a master links with no daemon that offers less (`OlderDaemons`). To an unfinished fleet it is a master that is down.
If most masters are new they elect a leader, which writes only in the old format, and decides on the rise only after 3 s without such a greeting. An owner does not register before the rise.

**What it costs.** A stopped fleet starts 3 s later. One old daemon that still runs holds the rise up, and the masters' logs name it. An old daemon that is cut off for 3 s from the leader of a majority of new masters is taken for stopped.
It is then refused, and keeps its pool and disk for its upgrade.

## A pool whose keeper is not on record

Before format 13 the root knows neither a run's boot nor its keeper. [Six proofs](finding-a-left-pool.md#before-format-13) stood in for that, and two of them guessed. Three remain: the run has that very pool,
its predecessor closed its disk at a shutdown, or an operator says that the pool is gone. Any other run goes through the root's guard, and waits while the pool has last copies.

**What it costs.** A fleet of 0.3 that comes straight from a power cut, or from a crash of owners with disks, needs that word for each owner with last copies. A changed `socket` or `keeper` no longer ends the owner at once: it waits, or joins if nothing is at stake.

## What stayed

`poolkv upgrade finish` and the root's decision to rise remain. The tool still finishes a fleet of 0.4, the rise from an older format uses the decision, and a format 14 would need both.
No test can now give that order to a master of this release that has to act on it.
