# Large blocks after small ones

This is the first design. [Full pools, again](space.md) tells what has replaced it, and why.

**The problem.** Between 9bc6870 and b271bea the storm's p99 for 8 MiB puts rose from 14–18 to 30 ms,
and in its burst from 24–64 to 182–258 ms. We suspected lazy evictions, and the 15 ms that a put
waits rather than have a young value evicted ([out of turn](out-of-turn.md)).

## The cause

A window was grown only from the largest rooms. Those that can grow are soon used up, so the largest
that remain lie between 8 MiB blocks, which have nowhere to move to. With over 200 MiB in slivers
and thousands of small blocks that could have moved, two thirds of the searches found no window, or
only one with a value to evict. So nothing was cleared ahead. The put then waited up to 15 ms on each
of its two owners, and the value was evicted after all. The older code had the same search, but
evicted at once.

Such a search now also tries sixteen places at random (0323add). In the model, the 8 MiB phase of a
shortened storm on 8 owners at 3.1 GB/s, one run each; the trials were not kept:

| | Wait for room, p99, ms | Evicted out of turn | Fill |
|---|---|---|---|
| Before | 12.6 | 2,890 | 92.8% |
| No patience for young values | 4.2 | 866 | 94.0% |
| Also grow from the 8 oldest values | 9.0 | 1,509 | 93.6% |
| Also from 56 more rooms | 6.2 | 873 | 93.9% |
| From 8 scattered places, only when a put waits | 8.0 | 3,685 | 93.7% |
| **From 16 scattered places** | 5.7 | 484 | 94.1% |
| From 32, and choose again every millisecond | 5.5 | 433 | 94.0% |

The patience stays, since it spares young values in `chat`. There, and on the trace and `recency`, the
model's hits and fill moved by 0.001 at most. With `--sizes swing --load 2` hits rose from 0.91 to
0.92, but a fetch's p99 wait rose too, from 6.8 to 9.0 ms; `uniform` and `large` lost 0.003 of their
hits (one seed each).

## On real clusters

4 owners of 2 GiB on 16 cores, the masters' logs in memory, and the phases before the changes of size
shortened. The versions took turns. The host stole up to 42% of the cores' time, which decides more
than the version does, so the runs are sorted by that. The p99 of a put, in ms:

| | 9bc6870 | Before (8cab51f) | After |
|---|---|---|---|
| 1.5 GB/s, up to 17% stolen: 8 MiB | 20, 20 | 27, 31, 39 | 12, 17 |
| The same runs: burst | 117, 214 | 15, 35, 87 | 11, 44 |
| 1.5 GB/s, 23 to 42% stolen: 8 MiB | 40–2,458 | 40–1,514 | 30–1,388 |
| The same runs: burst | 261–2,978 | 264–1,120 | 260–458 |
| 0.75 GB/s, 21 to 31% stolen: 8 MiB | 27–46 | 34–50 | 29–38 |
| The same runs: burst | 65–169 | 25–272 | 33–70 |

The owners' own counts are steadier. In the 8 MiB phase of three pairs at 0.75 GB/s, waits for room
fell from 2.1–2.3 s in all to 0.5–1.3 s, and evictions out of turn from 831–902 to 103–211. The fill
over those runs rose from 94.6–95.0% to 95.2–95.3%.

In three pairs of the demo, a restore's p99 was 13–15 ms before and 10–16 after, on 0.98–1.16 and
0.92–1.07 cores. Byte hits were 71.6–73.6% and 71.9–73.2%: no gain.

On 32 quiet cores the gain is smaller, and not free. Alternating 98e72b5 and 935582f, which has other
changes too, the p99 in ms:

| | Before | After |
|---|---|---|
| Storm, only 8 MiB | 37, 32, 33 | 23, 25, 23 |
| Storm, only 256 KiB | 8.6, 7.5, 10.0 | 12.4, 13.3, 10.6 |
| A restore in `chat`, 6 owners at load 6, a seed for each pair | 6.5, 7.8, 7.2, 6.8, 7.6, 7.1 | 8.5, 7.4, 6.9, 7.0, 8.8, 7.4 |

The restores are 3% slower at the median of the pairs, which is within the noise. If it is real, the
further moves are the first suspect.

## Wrong guesses

- **The burst had not got worse.** Its rate is 80% of what empty pools take, and that had risen by
  40%. At equal rates the older commit was no better. `storm --rate` now makes that comparison.
- **Lazy evictions.** Hurrying all of them gave 40–42 ms for 8 MiB and 62–132 in the burst, at
  0.75 GB/s: no gain.
- **Too few evictions in turn.** Asking for a window's worth at once left up to a third of a pool empty.
- **Collecting hits before allocations** takes 3 µs on average, with the storm's two workers on each
  owner. It stays.
