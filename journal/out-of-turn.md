# Values that went out of turn

This is the first design. [Full pools, again](space.md) tells what has replaced it, and why.

**The problem.** `chat` got 0.93 of an ideal LRU's hits on 48 machines, and 0.86 in the demo. Our guess
was that owners evict at different ages, so that a chain on more owners has a weaker weakest block,
and that the cure was an age agreed by the fleet. That guess was wrong.

The model was made to blame each lost hit on the eviction that had cut the chain. On 48 owners of
512 MiB, two thirds of the loss came from a tenth of the evictions: those made by *address*, to clear
a window for a waiting block. Their victims were of any age.

## In the model

The trials are in cbccbde, chosen by environment variables. Each row adds to the one above it. The
cells are hits against the ideal LRU's, on 48 owners of 512 MiB:

| | `chat` | The trace |
|---|---|---|
| Before | 0.887 | 0.932 |
| Moves get their 5 ms (`FIX`) | 0.958 | |
| A window costs what its victims have left to live, and may grow from a victim's place (`COST`, `ASKED`) | 0.973 | 0.937 |
| Values in turn are asked for before any window is chosen (`RANKFIRST`) | 0.974 | 0.984 |

The first was a plain bug. The time for moves was counted from the last poll at which nobody waited,
so on a quiet owner it was over before the wait began. Large fleets had only been run at a low load.

These lost, or gained too little for their weight:

| Trial | Result |
|---|---|
| Placement steered by each owner's eviction age against the fleet's (`AGE`) | +0.002 on `chat`, up to +0.009 on the trace, for up to 7% more transfers |
| A longer memory of what owners took in (`MEM`) | within 0.003 |
| Evicting large values that are nearly due, to make large rooms (`RIPE`) | 40% fewer moves, but 0.003 to 0.009 fewer hits, and longer waits |
| Telling holders a block's depth at every read (`DEPTH`), or guessing it from its uses (`BYUSES`) | at most +0.008, in the demo's pools alone |

## On real clusters

The demo then got 0.905 where the model promised 0.94. Logs of every victim showed three more causes,
which the model's instant messages hide.

- **Young victims.** 1.6 to 2% of the victims had over 40% of their life left. A block in the window
  had nowhere to move to *yet*, since the evictions that would make the place were on their way. A
  young value is now given up to 15 ms, while older ones are evicted in its stead: 0.2%.
- **Reads that nobody heard of.** Local hits on a cached copy were lost if it was dropped within 25 ms.
  Blocks beyond a restore's gap were not counted as wanted on their own host. And holders were told at
  most every 200 ms, a third of a value's life at load 14; it is now a 32nd of that life.
- **A chain that evicts itself.** Saving a broken chain again takes room, and the oldest values are the
  rest of that chain. Their puts found them there, and their evictions came just after. Sending every
  `Touch` at once gained about a point, for a message each. Instead the leader answers `Spared` to an
  `Evict` that crosses a `Touch`. On 4 owners of 512 MiB at load 7, in five pairs of runs, hits went
  from 75.4–77.5% to 76.7–77.6%, and were higher in four of the pairs.

| Real clusters | At 9bc6870 | At e40b2fa |
|---|---|---|
| 48 owners, with blocks and pools a 16th of the size | 0.92 | 0.97 |
| The demo, seeds 1 to 4 | 0.86, 0.95, 0.90, 0.96 | 0.92, 0.97, 0.96, 0.99 |

## Still open

The demo's own seed. Its pools hold about 220 blocks, a tenth of each is not saved values, and one
chain that is saved again takes an eighth of its writer's pool. Over 20 minutes the model gets 0.96
there, and 0.94 on the demo's 20 seconds. The last 0.02 between it and the real cluster is not explained.
