# A window for restores

**The problem.** A restore took room for its whole prefix at once. On the agent trace it waited 9 to 13 ms for
evictions at p99, and ended saved values for room that it needed for a millisecond. Hits were 0.94 to 0.97 of the ideal
LRU's. The window was built in `26a0ce5`, whose docs/internals/space.md describes it. It ends the waits and gains hits, but **in
small pools a long restore is slower than before**, and the aim of 1.02 on the agent trace is missed.

So the next commit but one takes it out again, and **the system has no window today**. Reverting that commit brings it back.
The next thing to try is a window that borrows idle cached room beyond its reserve, timed on pools of 4 GiB as well.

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
- **Hot copies ate the reserve,** or so we believe. Three restores waited 0.2 to 1.6 s for room, and reading the code showed that a
  cached copy that is read again leaves the free ranges. It now gives way to a read, and no such wait has been seen since on that trace.
- **A caller that keeps its views** would wait for one eviction after another. So the whole share waits together.

## What it gives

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
  They were not tried on other traffic, and were left out. The model reaches 1.03 even if restores need no room at all, and
  it is about 0.03 too hopeful here. So 1.02 needs more than the window.

## What became needless

Puts used to leave half of the headroom to fetches. With the reserve, switching that off changed no wait in the model, and
it is gone. Restores with views still count half of what they hold as room that will come back: without that the model
loses 0.004 of its hits on `chat`, and counting all of it takes a put's wait for room from 1.7 to 2.8 ms at p99.
Fetches still go before puts, since `restore` needs that.
