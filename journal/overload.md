# Writes wait outside the pool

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

| 4 owners of 1 GiB, 16 shared cores, one run each | p99 | Byte hits | Fill | Refused |
|---|---|---|---|---|
| Load 20, before | 4.8 s | 55% | 69% | 0.56% |
| Load 20, with the window (9edd59e) | 1.4 s | 58% | 88% | 0 |
| Load 30, with the window | 5.5 s | 27% | 85% | 0 |

**What remains.** Past the knee there is still a spiral, for every store that we measured: a save
that is late for its conversation's next turn is a miss, and a miss is a longer save. `chat` makes
that sharp, since at these loads a conversation comes back within tens of milliseconds.
