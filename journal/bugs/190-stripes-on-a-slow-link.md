# Bug 190: a direct read gave up stripes that shared a slow link

**Found by** timing `restore_into` beside `restore`, with the way into the reader's host throttled by `tc`. No release has it.

**Cause.** Each lent link was judged alone: it had to bring 64 KiB in 25 ms, and its loan allowed for 20 MB/s. But a read's links share the reader's network,
and TCP shares it unevenly, with stalls of 200 ms after a loss. A link that was left took the value's other stripes with it, and what its holder had queued still used the line.
So a read that fits the default timeout through the pool did not fit it directly.

| 32 MiB, in seconds; one run each | Through the pool | Before | After |
|---|---|---|---|
| One value, 100 Mbit/s | 2.82 | 5.30 | 2.82 |
| 32 values, 100 Mbit/s | 2.82 | 5.55 | 2.82 |
| One value, 1 Gbit/s | 0.33 | 0.54 | 0.30 |
| 32 values, 1 Gbit/s | 0.35 to 0.39 | 0.40 | 0.36 |

| Option | Fault |
|---|---|
| More patience for each link | A holder that stops in mid-read costs that much on a fast network too. |
| Keep the stripes that have come, and ask only for the rest | A `Read` would need ranges, and a way to say that the value is still the same. |
| **Judge the read as a whole** | A stopped worker keeps its blocks for longer, though never beyond the transfer's lease. |

**Fix.** The last, which alone was built. Progress and the loan's time go by the bytes of all links. A read that has stalled waits as long as it has taken so far, since to begin again would cost that.
The three parts were not timed apart. `test_slow_readers.py` holds it.
