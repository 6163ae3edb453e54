# Where a block goes in the pool

This is the first design. [Full pools, again](space.md) tells what has replaced it, and why.

Values are contiguous, of any size, and go in an order that has nothing to do with their addresses.
The pool should stay 95% full, and a fetch should not wait for room.

## The options

All are in cd53d75, chosen by environment variables, and were run in the model, `poolkv-bench space`,
on 8 owners of 2 GiB. There an eviction takes 1 ms and a move 0.23 ms for each MiB.

- **A ring that moves** (`RING=1`). One gap travels round the pool. Eviction is by worth, and every
  survivor that the gap meets is copied to its other end.
- **A ring that evicts** (`RING=2`) what it meets, unless it was read since the last lap.
- **Best fit, no moves** (`NOMOVE=1`). A block that fits nowhere evicts the cheapest window.
- **Best fit with clearing** (`TIDY=1`). A few large rooms are kept ready, by moving the blocks out
  of the cheapest window.
- **And with tidying.** A block beside a sliver moves to a room that it fits tightly.

Each cell has the fill, the hits against an ideal LRU's, the bytes moved for each byte put, and the
p99 of a fetch's wait for room.

| | `chat` | `chat`, 30% pinned | Any size, 256 KiB to 8 MiB | Any size, 4 to 8 MiB |
|---|---|---|---|---|
| Ring that moves | 93%, 0.89, 4.2, 418 ms | 90%, 0.81, 3.5, 402 ms | 86%, 0.92, 2.3, 488 ms | 83%, 0.92, 2.2, 366 ms |
| Ring that evicts | 88%, 0.89, 2.3, 0 | 91%, 0.83, 2.4, 2 ms | 91%, 0.82, 0.4, 0 | 89%, 0.80, 0.2, 0.3 ms |
| Best fit, no moves | 97%, 0.86, 0, 2 ms | 85%, 0.62, 0, 1.2 s | 93%, 0.83, 0, 2 ms | 91%, 0.75, 0, 2 ms |
| With clearing | 96%, 0.99, 0.6, 0 | 96%, 0.96, 0.4, 0 | 93%, 0.91, 0.3, 2 ms | 91%, 0.81, 0.3, 2 ms |
| **With tidying too** | 97%, 0.99, 0.8, 0 | 96%, 0.97, 0.8, 0 | 94%, 0.94, 1.4, 1 ms | 93%, 0.91, 1.5, 1 ms |

The rings are first versions, and had less tuning than the winner. Their trouble is basic, though:
in a full pool the gap meets mostly survivors, and must either copy them or evict out of turn.
Evicting by address looks cheap in bytes, but each such victim cuts a chain ([eviction](eviction.md)).

## Cached copies are the reserve

A fetched block that nobody holds counts as room, so the reserve is full of copies that may give
local hits, and keeping one never costs a saved value. One that is read again is protected, up to a
64th of the pool. The reserve follows the recent bursts, from a 64th of the pool to a 28th. On the
trace, hits hardly changed between a 64th and a 16th: what a larger reserve takes in memory, it gives
back in smoother eviction.

## What went wrong

- **Tidying whenever there were slivers** tripled the moves on `chat` for 0.2% more saved bytes, and
  up to eight large rooms were more than a burst needs. It now runs only while the pool stays short of
  95%, and there are three. A real cluster then moved 0.36 bytes for each byte put, and 125 blocks
  waited for room in a run of 49,000 puts and their fetches.
- **A reserve of useless rooms.** The storm's first run on a quiet machine met its targets, yet puts
  queued for 2.3 s after mixed sizes gave way to 256 KiB. Rooms of two thirds of the mean size
  counted as usable, though no block was that small any more, so every put waited for an eviction of
  its own. Since 41fcb65 that phase's p99 is 8 ms.
- **A 64 MiB value among 16 million of 4 KiB** made one call take 25 ms, comparing sixteen windows of
  16,000 blocks. With a bound on the search it takes 2 ms. A put of 4 KiB into that pool costs
  2.5 µs, with its eviction.

## Fewer moves

Moves were 8% of the main job's CPU time. Most of them kept large rooms ready, and half of those were
made while a large room was only lent to a fetched block. The trials are in cbccbde. On `chat` with 8
owners of 1 GiB, all with the same hits to within 0.004:

| Large rooms are cleared ahead | Bytes moved for each byte put | A fetch's mean wait for room |
|---|---|---|
| Whenever one is lacking | 0.70 | 27 µs |
| Counting what readers hold as room, in a third map of the pool (`COMMONS`) | 0.37 | 48 µs |
| **Only while readers hold little** (`LAZY`) | 0.36 | 59 µs |
| Never (`ROOMS=0`) | 0.16 | 168 µs |

The choice is one line, and as good as the third map. Never clearing ahead would also make a lone get
in a quiet pool wait: on `recency` its p99 rose from 2.6 to 3.3 ms.

Those rows tidy only for a gain of 0.3 bytes for each byte moved. That halves the moves among large
blocks, but costs them a point of fill, so the bar stays at 0.1. The reserve now gives way instead when
over 4% of the pool lies empty, and in the smallest pools it is one large block rather than two. In
all, moves fell from 0.80 to 0.41 here, and from 0.94 to 0.40 at load 14. Pools of 16 GiB move 0.03.

## Still open

Pools of only a few hundred blocks fall short of 95%: sizes spread evenly, or all large, fill 94.2 to
94.3% of 2 GiB. When the smallest blocks give way to the largest, moves do not always keep up
([large after small](large-after-small.md)). A sudden large value among small ones may evict up to 3%
of the pool more than it needs.
