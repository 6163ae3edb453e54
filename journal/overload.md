# Writes wait outside the pool

[One credit for saves](credit.md) has since taken the place of the window that is told of here.

**The problem.** The first quiet run of `chat` (8 owners of 1 GiB, 24 workers each, 32 cores) was
healthy at load 10, with a p99 of 12 ms. At load 20 it did not slow down: it collapsed. Byte hits
fell to 2%, the median restore took 5 s, half of the cores were idle, and values filled 10% of the
pools.

The fill gave it away. The other 90% were reservations. Each worker may reserve a third of its pool,
so a few that are behind can take all of it, evicting saved values to do so. A reservation is freed
when another owner has taken its second copy, and that copy was waiting for room behind the other
owner's reservations. Everybody held room and waited for room, until the timeouts. Each lost value
then turned a restore into a longer save.

**Options.**

- A smaller budget for each worker. It would have to be a 24th of what is safe, and would refuse a
  lone worker's large values. Not built.
- Let second copies go first in the queue for room. That ends the deadlock, but reservations still
  empty the cache. Not built.
- Admit writes through a window, before they take any room. Built, in `write_window.h`.

The window is a 32nd of the pool, and 128 MiB at most. A write of any size passes while the window
is not full. Two details keep one party from stopping the rest. A reservation counts for only 20 ms,
so a stopped worker holds nobody back. A put stops counting once its copies are made, so a shard
without a leader does not either.

A write counts for the room that it takes, which is at least 4 KiB. At first it counted for its bytes, and
the [independent check](independent-check.md) brought the same collapse about with values of 16 bytes to
1 KiB. Our first guess was the line for room, where a large block holds up the small ones behind it.
Letting them pass made it worse: four runs of four failed to recover, where none had. Counting the room
(e80082e) took the puts that succeed under that flood from about 500 a second to several thousand.

| 4 owners of 1 GiB, 16 shared cores, one run each | p99 | Byte hits | Fill | Refused |
|---|---|---|---|---|
| Load 20, before | 4.8 s | 55% | 69% | 0.56% |
| Load 20, with the window (9edd59e) | 1.4 s | 58% | 88% | 0 |
| Load 30, with the window | 5.5 s | 27% | 85% | 0 |

## Past the knee

There is still a spiral, for every store that we measured: a save that is late for its conversation's
next turn is a miss, and a miss is a longer save. `chat` makes that sharp, since at these loads a
conversation comes back within tens of milliseconds.

In the spiral **half of all puts found their value there already**, after their bytes had been sent.
Others had saved it while they queued. At an ordinary load it is 6%.

- *Refuse saves when the queue is long.* A bulk loader that is willing to wait would be refused too,
  and a caller has its timeout for that. Not built.
- *The worker asks first*, as `save` does. It helped, but the answer is stale after the queue, and
  it is a round of lookups for every save.
- *The owner looks first*, after the queue and only while there is one. It costs nothing otherwise.
- *Short writes pass long ones* in the window, so that live conversations go on.

The last two are in fb81c4e. On 4 owners of 512 MiB and four shared cores, the range of four runs each,
taking turns:

| | Load 13: byte hits | p50, s | Load 16: byte hits | p50, s |
|---|---|---|---|---|
| Before | 37–48% | 0.16–2.4 | 31–36% | 3.2–4.2 |
| **The owner looks first** | 42–57% | 0.01–0.6 | 38–41% | 1.0–1.7 |
| And short writes pass (`SJF=50`) | 32–43% | 0.03–1.2 | 28% | 2.1–2.4 |

Letting short writes pass loses, probably because a short save is useless while the long one before it
in its chain still waits.

On 32 quiet cores, 8 owners of 1 GiB collapsed at load 17 (1379e57: a p50 of 1.2 s, and 35% of the
bytes hit). At 5eabb9d, which has other savings too, they keep up with load 20 for 12 s: a p50 of 10 to
14 ms, a p99 of 66 to 139 ms, and 59 to 66%. The spiral is gentler and comes later, but it is not gone.
