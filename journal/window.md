# A window for restores

**The problem.** A restore took room for its whole prefix at once. On the agent trace it waited 9 to 13 ms for
evictions at p99, and ended saved values for room that it needed for a millisecond. Hits were 0.94 to 0.97 of the ideal
LRU's. [docs/space.md](../docs/space.md#the-window) describes what was built. The first window (26a0ce5) ended the waits, but made long
restores in small pools slower, and was taken out. [The second](#the-second-window) is the same design with a wider window.

## How the owner learns that a block is done with

Only the last of these was built.

| Option | |
|---|---|
| The client asks for one window at a time | Each request pays for its own lookups, and the wire is idle meanwhile. |
| The worker asks for "whatever is next", and gets leases | It needs no hints, but the worker idles for a round trip after each batch. |
| The owner looks at the leases | A block that has no lease may not have been taken yet. |
| **The worker reports what it has taken** | Chosen. It is one message that has no answer, beside the hints that were there. |

Four things were not in the first sketch.

- **Holding the far end of a chain fills the window.** The last blocks of the previous turn are still cached, and a
  second stream of one prefix holds all that the first has fetched. Hence bookmarks, which keep no bytes.
- **A relay may never come to a block,** if its worker has stopped. So it fetches a bookmarked block when it is asked for it.
- **Hot copies ate the reserve,** or so we believe. Three restores waited 0.2 to 1.6 s for room, and reading the code
  showed that a cached copy that is read again leaves the free ranges. It now gives way to a read, and no such wait has
  been seen since on that trace.
- **A caller that keeps its views** would wait for one eviction after another. So the whole share waits together.

## What the first window gave

A quiet VM with 32 AMD EPYC cores, 8 owners, and three runs in turns with 832a25f. Times are in ms. The agent trace is its
first 900 requests at `--block-size 256KiB --pool 512MiB --load 10`, and `chat` has `--pool 1GiB --load 3.5 --duration 12`.

| | | Hits | p50 | p99 | Wait for room, p99 | Save, p99 |
|---|---|---|---|---|---|---|
| Agents, copies | 832a25f | 0.945, 0.935, 0.962 | 4.3, 4.0, 4.2 | 22.6, 18.5, 25.0 | 11.2, 9.3, 12.6 | 73, 67, 79 |
| | window | 0.976, 0.978, 0.970 | 5.0, 5.0, 5.0 | 24.3, 26.0, 25.4 | none waited | 75, 76, 76 |
| `chat`, copies | 832a25f | 1.00 | 1.5, 1.4, 1.5 | 9.3, 7.7, 7.9 | 4.1, 3.9, 3.9 | 10.1, 10.3, 10.5 |
| | window | 1.00 | 1.5, 1.6, 1.5 | 8.6, 8.6, 8.6 | 0; 14 to 25 waited | 10.5, 10.7, 10.6 |
| `chat`, views | 832a25f | 1.00 | 1.1, 1.0, 1.1 | 6.8, 6.4, 6.2 | 3.6, 3.7, 3.6 | 8.9, 9.6, 8.8 |
| | window | 1.00 | 1.0, 1.0, 1.0 | 5.7, 5.8, 5.7 | 3.0, 3.1, 2.5 | 8.1, 8.5, 8.2 |

In a pool of 512 MiB the window is 5 to 10 MiB, and a prefix passes at about 4 GB/s. Before, it was all in flight at once,
and most restores found the room that an earlier one had left. So the time that went to waiting now goes to the transfer.

**The reserve trades hits for speed.** These are hits with copies on a busy machine, one run for each figure. They come
from trial builds, most of which kept only a quarter of the reserve free.

| Reserve | Agents, whole | Conversations, whole | `recency` | `make demo`, seeds 1 to 3 | Restores that waited in floods, of 3,696 |
|---|---|---|---|---|---|
| None, and no window | 0.962 to 0.968 | | 0.985 | 0.975, 0.985, 0.975 | over 1% |
| **A 128th** | 0.975 to 0.996 | 1.208, 1.209 | 0.984 | 0.987, 0.998, 0.986 | 2 to 3 |
| A 64th | 0.981 to 0.983 | 1.200 | 0.976 | 0.976, 0.996, 0.981 | 0 |
| A 40th | | | | 0.959, 0.991, 0.978 | |

With a 16th, prefixes of 16 to 64 MiB took 6.7 ms at p50, against 8.9 with a 128th and 6.1 without a window, but hits fell
to 0.91. A pool of 4 GiB or more has a reserve of a whole window, but that was not timed.

No restore waited on the agent trace in most runs, and one did in a few. On the conversations none did in two runs, and one
of 9,380 in a third. With `--block-size 1MiB --pool 2GiB --load 6`, 700 of the agents' requests got hits of 0.968, 0.990 and 0.987
against 0.925, 0.936 and 0.949, with no waits. The machine was too busy to time them: the p99s were 34, 49 and 812 ms
against 46, 40 and 24, and the 812 came while its load had doubled.

## What did not help

- **Announcing arrivals in batches** of a quarter of the window changed neither the times nor the CPU time.
- **More links for the same bytes** (0.25 to 1 MiB for each, not 2) gained nothing that repeated.
- **Counting borrowed room towards the headroom** gained about 3% at p50, and cost half a point of fill.
- **No protection for hot copies** gave 0.7% more saved values, and no more hits.
- Runs of 32 MiB, a writer's share of a half and a headroom of 12 ms together gave the agent trace 1.00, three times.
  They were not tried on other traffic, and were left out. [The missing hits](#the-missing-hits) were elsewhere.

## The second window

**A stream is as fast as its window is wide.** On the quiet VM, `restore_into` of 128 remote blocks of 256 KiB took 5.6
ms at p50 with no window, and 5.9, 7.3 and 8.4 ms with windows of 32, 12 and 6 MiB. One turn of a small window takes
over a millisecond, in which four threads wake one after another. We first tried to shorten that turn, with 6 MiB and
one run each:

| Change | ms |
|---|---|
| None | 8.4 |
| A link for each 0.9 MiB, not each 2 | 7.7 |
| A copying thread for each 256 KiB, not each MiB | 8.5 |
| Reporting what is taken after each MiB | 8.7 |
| The first two, reports after 2 MiB, and copying threads that spin between batches | 7.5 |

On the agent trace, the first two with those reports left the p99 at 25 ms, and cost a tenth more CPU time. So the
window had to be wider.

- **Reading ahead takes the protected cached copies too.** That costs no saved value.
- **The headroom follows the length of streams,** up to a 48th of the pool. Short prefixes and views pay nothing for it.
  In the model, the agent trace gets 1.024 without it, 1.021 with a 48th and 1.007 with a 32nd. A first version raised
  the headroom as a stream ended, and so failed the test that a stream evicts nothing. It now waits for the next
  allocation.
- **Streams share the room that there is,** and not a nominal 32 MiB. In a small pool the first stream could otherwise keep all of it.

These are three runs in turns on the quiet VM, with the agent trace and the flags above. Both windows also have the same
day's savings in wake-ups.

| | p50 | p90 | p99 | Wait for room, p99 | Save, p99 | Saved fill |
|---|---|---|---|---|---|---|
| No window (3b8f549) | 4.0, 4.3, 4.4 | 11.0, 13.4, 12.6 | 18.3, 25.2, 22.5 | 8.3, 10.6, 12.1 | 75, 76, 76 | 93.3% |
| Without the headroom for streams | 4.4, 4.6, 4.7 | 12.7, 12.6, 12.7 | 22.2, 20.8, 23.9 | none waited | 75, 75, 72 | 96.7% |
| **With it** | 4.0, 4.2, 4.2 | 10.3, 10.1, 10.5 | 16.3, 16.8, 16.5 | none waited | 57, 55, 53 | 95.6% |

What is left of the p99 is bytes. Lookups take 2 ms of it and queueing under 1. The transfer takes 14, and the copy,
which overlaps it, takes 7. Prefixes of over 64 MiB take 11 to 16 ms at p50. Each byte is copied twice, from the socket
to the pool and from there to the caller, so the next thing to try is to receive into the caller's buffers. A cheaper
one is to refill the window from the threads that receive, which saves one wake-up in each turn.

**In large pools the limit of 32 MiB was itself too small.** With `--block-size 1MiB --pool 4GiB --load 5 --requests
400`, most prefixes are over 64 MiB. The p50s were 10.8, 10.6 and 10.2 ms against 8.0, 9.1 and 9.3 without a window, and
the p99s 40, 37 and 40 against 40, 38 and 48. The limit is now 256 MiB. On the quiet VM its p50 is [within a tenth of 832a25f's](../docs/performance.md#long-prefixes-in-large-pools).
On a machine with five times as many runnable threads as cores, four full pools of 4 GiB ran beside four without a window. The
p50s were 46, 67 and 70 ms against 38, 41 and 55, and hits were 0.994 against 0.966. So where each wake-up waits for a
core, the window is slower, probably because its turns take several.

**Restores still waited in floods,** though 35 MiB were free. All of it lay in ranges of 256 to 350 KiB, and the blocks
had 352. The compactor kept only four ranges for the largest blocks. It now keeps the reserve in such ranges, and puts
leave half of those. On a busy machine, none of about 7,300 restores then waited with one seed, and 3 and 4 with two
others, while that machine had six times as many runnable threads as cores. On `chat` and `recency`, whose largest
blocks are as large as the reserve of a 1 GiB pool, 213 and 80 restores waited in one run each.

## The missing hits

The model gave the agent trace 1.04 once its restores needed no room, and real owners got 0.99. Two owners with no
remote restores showed the same gap, 1.115 against 1.06. Under plain LRU they agreed, at 1.058 and 1.057, and the two
fleets learned much the same retentions. Delaying the model's commits, touches and saves explained a hundredth at most.
But real owners saved no more blocks for their fewer hits, so their chains had gaps.

The model forgot evicted keys in exact order. A shard keeps them in queues of 16, and forgets each at a somewhat
different age. So a chain that returned late came back partly as known keys and partly as new ones, whose class is kept
for a tenth as long. With the shards' own tables, the model gave 0.986, 1.060 and, for the conversations, 1.214, all
within 0.01 of real owners.

| In that model | Agents | Conversations | Cost |
|---|---|---|---|
| As it was | 0.986 | 1.214 | |
| Twice as many ghosts | 0.995 | 1.238 | 12 bytes for each key, on the masters |
| A chain counts as new after 2.5 lifetimes | 1.042 | 1.180 | |
| **After 4, which is the longest retention** | 1.026 | 1.219 | |
| After 4, with twice the ghosts | 1.032 | 1.247 | as above |

Owners that evict at different ages cost about 0.03 more: in the earlier model, sending both copies to the emptiest
owners in runs of 4 MiB gained that much, and real owners went from 0.993 to 1.023. It nearly doubles the bytes that a
save sends, and was left out. A writer's share of a half, runs of 32 MiB and a headroom of 15 ms each changed hits by
0.005 or less.

On real owners with copies, on a very busy machine, the whole agent trace now gets 1.017, 1.030 and 1.019, the
conversations 1.224, `chat` 0.998 and `recency` 0.993. Two aims are missed, and a third was open:

- **`make demo`** restores with views, and gets 0.963, 0.988 and 0.973 on seeds 1 to 3, beside 0.973, 0.985 and 0.975
  without a window. Saved values fill only 90% of its small pools.
- **Drawn workloads.** In the model, 39 of 40 get 0.95 or more with copies, and the worst gets 0.92. Its six worst ran
  on real owners on the overloaded machine, at `--pool 1GiB --load 2.5`. Four got 0.97 to 0.99, seed 29 got 0.88, and
  seed 20 got 0.81. At `--load 1.5`, seed 20 got 0.925.
- **A put's p99 in floods** has since [met its aim](../docs/performance.md#floods) on 8 owners. [Trials on two](space.md#where-a-floods-put-waits) found no clear gain.

### Why the demo and two drawn workloads fall short

**The demo's pools are small beside its views.** The ideal LRU is given 95% of the memory. The demo's pools of 256 MiB hold
blocks of up to 8 MiB, and each restore's views need room all at once, so saved values fill 90%. These are seeds 1 to 3, one run each:

| | Hits against LRU's | Saved fill |
|---|---|---|
| Real owners, at 5b26486 | 0.963, 0.984, 0.975 | 90–91% |
| The same with `--store poolkv-copies` | 0.971, 0.990, 0.990 | 92–93% |
| The model | 0.968, 0.983, 0.976 | 90–91% |
| The model, against an LRU that has only 90% too | 0.985, 1.000, 0.994 | 90–91% |
| The model, with half as much headroom at most | 0.972, 0.990, 0.977 | 90–91% |
| The model, with pools of 1 GiB | 0.995, 0.998, 0.996 | 94% |

**Seeds 20 and 29 come back before their saves are done.** Their median pause is about a quarter of a turnover, which at `--pool 1GiB
--load 2.5` is some 0.45 s, and many pauses are far shorter. The ideal LRU saves in no time. Ours took 60 and 109 ms at p50
and 860 and 590 ms at p99, on a machine with twice as many runnable threads as cores. All rows are against the LRU without a delay, one run each:

| | Seed 20 | Seed 29 |
|---|---|---|
| Real owners on that machine | 0.85 | 0.91 |
| The same at `--load 1.5`, where saves took 22 and 37 ms at p50 | 0.95 | 0.99 |
| The model | 0.97 | 0.98 |
| The model, with transfers and copies 3 and 6 times as slow | 0.90, 0.73 | 0.96, 0.84 |
| The slower of those, with a tail handicap of 600 ms | 0.75 | 0.85 |
| **The ideal LRU itself**, if a save shows only after 60, 110 and 200 ms | 0.95, 0.93, 0.84 | 0.97, 0.93, 0.87 |

So most of the loss is the time that a save takes, and not the choice of victims. Slow saves losing their heads was a wrong
guess, since the longer handicap wins little back. Neither seed has run on real owners on a quiet machine.

## What became needless

Puts used to leave half of the headroom to fetches. With the reserve, switching that off changed no wait in the model, and
it is gone. Restores with views still count half of what they hold as room that will come back: without that the model
loses 0.004 of its hits on `chat`, and counting all of it takes a put's wait for room from 1.7 to 2.8 ms at p99.
Fetches still go before puts, since `restore` needs that.
