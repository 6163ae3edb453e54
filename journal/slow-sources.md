# Telling a stopped source from a busy one

**The problem.** A stopped source should cost about 25 ms, and then the other copy. But a relay
answers late on purpose, a full link is slow, and a machine that is short of cores looks stopped.
A false alarm wastes the bytes so far, and in a fan-out it sends a whole subtree to the holders.

**The rules** (`src/transfer/tcp/source.cc`). A source that has been quiet for a fifth of the patience is
pinged, and any byte on any link answers. One that sends less than 256 KiB of a chunk in
a whole patience is too slow, unless many sources are filling our own link. Time in which the receiver
itself was behind does not count, and the patience stretches when its own timer runs late.

**What went wrong on the way:**

- The first switch took 93 ms. The patience included TCP's smoothed round trip, and a stopped
  process's kernel delays its acknowledgements by 40 ms. With the least round trip it takes 31 to 33.
- `poolkv-bench fanout`, with 128 owners and 5,000 threads on one machine, found the false alarms.
  The first and last rows are from a heavily loaded machine:

  | Patience with a relay | Failed pulls, in 100 | Most copies of a block from one owner |
  |---|---|---|
  | 25 ms, as with a holder (`0d46096`) | 117 | 99 |
  | 100 ms, stretched under load (`a6ab0e6`, a quiet machine) | 11 to 14 | 15 to 21 |
  | 400 ms, stretched (`6c717fd`) | 0.2 to 0.6 | 5 |

  Pinging on a second lane, in case the first one's thread was in the core, made no clear difference:
  whole processes went without a core for 200 ms. The fifth copy was a holder's, and the 400 ms were
  paid for every stopped relay: [fan-out](fan-out.md) has what became of both.
- A relay declined asks after waiting 1 s, which a long prefix on slow links can exceed. Now 4 s.
- The fault tests flipped a bit in a handshake's window scale. That link trickled for ever: its pulls
  gave up, but it stayed open, and every put was refused. A clogged link is now closed (`dc42814`).

## A busy receiver never noticed a trickle

Under the thread sanitizer on loaded cores, a source that sent 10 bytes every 2 ms was never given
up. Each moment in which the receiver was behind set the measure of the source's pace back to zero,
and a busy receiver has such a moment in every 300 ms. Those moments are now left out of the count,
as they already were for silence.

**A trickle under a light load.** The independent check found a link that stayed clogged for over a
minute after the network had healed (`faults run --scenario network --seed 302`, at c9035df). It
carried 300 bytes a second. A lone reader never got three seconds behind on it, and yet each of its
gets ran out of time. So a link is now also replaced when pulls were given up on it in three sweeps,
without its having brought much in between. With four keys a get, the last `Retry` then came 3 and
5 s after the healing, against 32 s before.

## Asking the other after 2 ms

25 ms is several times a calm restore's p99, and every host paid it for each restore that met a stopped holder
before the first of them gave up. Two designs were weighed.

- *Keep both pulls, and let the first that begins win.* Both would write to one extent, so the loser must be stopped
  before a checksum can be believed. It gains only when the first source wakes within a round trip of the second ask.
- *Withdraw the first.* This is safe as it is. It wastes no bytes either: a source that was not running reads the ask and
  its withdrawal together, and sends nothing.

The second was built (`3825e6f`). The core sets the alarm, so the simulator runs it, and the transport withdraws a pull only
if the source has sent nothing at all since it was asked. A relay that waits for its own bytes now says so unasked. As false
alarms are that cheap, the three rounds of patience became one rule: go back and forth between the first two sources, and
wait 2, 8, 32 and then 400 ms. In a calm `chat` run the p99 was 11.1 ms with hedges and 11.0 without. With an owner stopped, the
slowest of the other hosts' 6,860 restores took 37 ms, and the next slowest 18.

Relays have since been [exempted](stampede.md), and all of this draws on [a budget](retry-budget.md).
