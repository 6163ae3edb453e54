# Which value to evict

This is the first design. [Full pools, again](space.md) tells what has replaced it, and why.

A missed block is computed again on a GPU, so hits are worth as much as speed. The yardstick is an
ideal global LRU with 95% of the memory. The aim was 1.1 times its byte hits on Mooncake's
conversation trace, without losing where LRU is already right.

## The options

`poolkv-bench space` replays a workload in seconds, on a model of the fleet that runs the real
allocator, eviction and placement. All the rivals are in cd53d75, chosen by environment variables
(`POLICY`, `TAIL`, `SHARE`). Byte hits against the ideal LRU's, on 8 owners with R = 2 and pools of
2 GiB unless stated; the trace's columns are means of three seeds:

| | Trace, 1 GiB | Trace | Trace, 4 GiB | Trace, 8 GiB | `chat` | `recency` | `chat` in a flood |
|---|---|---|---|---|---|---|---|
| LRU on each owner | 0.86 | 0.93 | 0.98 | 1.00 | 0.99 | 1.00 | 0.98 |
| LRU, a chain's tail first | 0.92 | 0.95 | 0.99 | 1.00 | 0.99 | 1.00 | 0.97 |
| SIEVE | 0.80 | 0.52 | 0.52 | 0.79 | 0.37 | 0.48 | 0.36 |
| S3-FIFO | **1.47** | 1.09 | 0.89 | 0.85 | 0.93 | 0.96 | 1.00 |
| Blocks seen before live 3 times as long | 1.21 | 1.08 | 1.06 | 1.00 | 0.97 | 0.98 | 1.04 |
| Hit density, by kind and age | 1.38 | 1.14 | 1.05 | 1.01 | 0.99 | 1.00 | **1.13** |
| Learned worths, each owner alone | 1.22 | 1.14 | 1.07 | 1.01 | 0.99 | 1.00 | 1.12 |
| **Learned worths, agreed by the fleet** | 1.31 | **1.16** | **1.09** | **1.02** | 0.99 | 1.00 | 1.12 |

![Hits against memory](hits-against-memory.svg)

SIEVE and S3-FIFO drop a new block quickly unless it is read, and a conversation's next turn comes
after a pause. That is right only when memory is too small to bridge the pause anyway.

## The choice

LRU in which each *kind* of value ages at its own pace (`owner/space/ranking`, `worths`). A kind is
how often the key has been wanted, or for a new key how deep it lies in how long a chain. Its worth
is how much more often it is read than the average value of the same age, and it may go unread that
many times as long. Nothing says beforehand which kinds are good. On the trace, owners learn about
0.2 for a chain's last block and over 2 for keys wanted seven times.

Worths stay between 1/16 and 4, and their evidence fades within sixteen turnovers. Those bounds,
the fading and the tail's handicap are set by hand, with the trace among the workloads watched.
Raising the worths to the power 1.5 gained 2% at 2 GiB, more below and less than nothing above, so it
was left out as fitting to one case. Learning that power from the slope of the hit rate helped only
at 1 GiB.

## A chain is as weak as its weakest block

This explained nearly every surprise. A chain's blocks lie on all the owners, and the first to go
makes the rest useless, so anything random that is done to single blocks costs far more than its
share.

- **LRU on eight owners is 7% short of one LRU**; on two it is level. The first guess was uneven
  placement, but no placement recovered much over 2%. Bursts make owners evict at different ages.
  Ageing a long chain's tail a quarter of a lifetime ahead of its head wins back a part.
- **Owners that learn alone disagree.** They now report their worths with their load, and all go by
  the mean.
- **The real cluster first got 1.00, where the model promised 1.16** (at a quarter of the sizes).
  When a broken chain was saved again, the surviving blocks on the writer's own owner were not
  refreshed, and soon broke it again. An `if_absent` put that finds its block now counts as a use:
  1.05.
- **The shards' memory of evicted keys was direct-mapped**, so it forgot at random. A forgotten
  block came back as new, with a shorter life than its neighbours. In the model, even four times
  the table gave only 1.08. Queues of sixteen forget in order, in the same memory: 1.14.

## Larger fleets

On 64 owners of 1 GiB the trace got 0.96 (plain LRU 0.91), and we blamed the weakest block again.
Sending a whole chain to the same two holders made no clear difference to hits, and cost 1% of the
fill. The cause was [values that went out of turn](out-of-turn.md); without those it gets 0.99.
