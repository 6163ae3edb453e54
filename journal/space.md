# Full pools, again

**The problem.** The first design ([allocator](allocator.md), [eviction](eviction.md), [placement](placement.md))
held on the traffic that it was built on, and failed on new traffic. On coding agents' chains it hit 47% where an
ideal LRU hits 58%. Floods of long chains in a new block size took a put's p99 to 1.1 s, and cost a seventh of the
hits. [docs/internals/space.md](../docs/internals/space.md) describes what replaced it. Hits below are against the ideal LRU's.

## Where the hits went

The suspects were cached copies, owners that evict at different ages, and holes in chains. To tell them apart we
used a throwaway simulator of 8 owners with plain LRU, no allocator and no delays, on the agent trace:

| | Hits | Saved fill |
|---|---|---|
| One cache | 1.015 | |
| The writer and a random owner, in runs of 4 MiB | 0.84 | 92.8% |
| The same, if a restore needed no room | 0.86 | 94.4% |
| The same as the second row, with a whole save on one owner | 0.83 | 87.7% |
| The emptier of two owners, by reports that are up to 300 ms old | 0.86 | 93.3% |
| The emptiest of eight, known at once | 0.93 | 95.1% |
| **And a whole save on one owner** | 0.96 | 93.9% |
| The emptiest two of eight, if neither restores nor reservations needed room | 1.04 | 97.9% |

So it was mostly placement. One request takes 7% of a pool, and evicting for it frees as much again on other owners.
That room lay unused while the next save evicted somewhere else, and each such cut broke every chain that had a
block there. Long runs had been tried before and had not helped, because they help only together with fresh
knowledge. Cached copies cost nothing after their reader has let go. What remains is the room that a restore
needs while it is read.

Writers now probe as they write, and the root no longer hands out loads. Room alone let pools of 1 and 3 GiB evict
at ages of 1.2 and 3.1 s (0.95 on `chat`), so an answer also gives the age of the next victim (0.98). Three times
that weight cost the agent trace two points. Sending a block to its parent's holders gained nothing.

## Which value goes

In the same simulator, with the new placement. `drawn` is the worst of 16 random shapes. The rows come from several
rounds of trials, and differences of 0.01 are noise.

| | Agents | Conversations | `drawn` |
|---|---|---|---|
| LRU | 0.97 | 1.05 | 0.99 |
| The first design's weights, by uses and length of save | 0.97 | 1.24 | 0.99 |
| Hit density by the same classes, free to evict the youngest | 0.90 | 1.26 | 0.99 |
| A retention for each class, with the pause before a use among its features | 1.00 | 1.23 | 0.85 |
| And the true pause of a key that comes back after its eviction | 1.02 | 1.23 | 0.97 |
| And learning from those late uses too | 1.03 | 1.26 | 0.98 |
| **And a longer memory and a shorter least retention** | 1.05 | 1.26 | 0.97 |

- **Hit density won on one cache and lost in a fleet.** Retentions that keep each class in LRU order did not.
- **A policy that learns only from what it kept fools itself.** A class that is evicted early never shows its late
  uses, which is the 0.85. So a shard's ghost now holds the class and the time of the last use. That needs one clock,
  which is the root's, and once the root had a part it was simplest to learn there, from everybody's counts.
- **Classes must respect prefixes.** In the full model the plan at first lost to LRU on `chat` with sizes spread
  evenly, 0.92 against 0.98: it dropped a chain's head and kept its tail. Forbidding a shorter retention for more
  uses or a shorter pause gave 0.96, and a small charge for differing from LRU gave 0.97. Together they cost the
  agent trace a point and a half. Stronger priors, and never shortening a value's expiry, did not help.

The model's trials are in 10c6eb8, chosen by environment variables.

## Why floods stalled

Waiters were served in order, so restores queued behind a 6 MiB put. The compactor made one move at a time, for one
window at a time. When it fell behind it evicted by address, which cut live chains. And a flood shared its class with
real saves, since size was no feature. Now nothing is evicted by address, and the two compactors are one.

Evicting a run in one decision was not built: a run's keys lie on all the shards, and evictions already share their
messages and commits. Best fit keeps runs together as far as the free ranges allow.

**The model was wrong at first**, in two ways. It gave a commit 1 ms, where real ones on a disk took about 4 and
sometimes 15. And it charges nothing for a search, while one search for each small block kept a real owner's lock
busy, or so we believe: both were changed at once. The headroom now follows the rate of allocation, and a search
plans up to 4 MiB of windows. On 32 cores:

| | Put in a flood, p99 | Restore on `chat`, p99 | Its wait for room, p99 |
|---|---|---|---|
| The first design (0f466d9) | | 13–16 ms | 5.6–6.2 ms |
| Headroom of two large blocks, one window a search (20c2704) | 665 ms | 15–18 ms | 7.4–9.6 ms |
| **Headroom of 30 ms, several windows** | 139 ms | 9.8–10.0 ms | 3.5–3.9 ms |
| Headroom of 60 ms, up to a 12th of the pool | 79 ms | | |
| One flood into pools with room | 47 ms | | |

The first two rows took turns on one machine. The others are from another machine and a trace with shorter pauses
between the floods. In the model 60 ms costs the agent trace three points and 15 ms gains it one and a half. We chose
25 ms. Doubling the headroom only while victims are worthless did nothing: once a flood is recognised, its blocks go
on time like any others.

## Three tests that were loosened

The redesign loosened three tests without saying why. Each was tried again in the model, by changing the constant that
the second column names. The cells are hits against the ideal LRU's. The traces run with blocks of 256 KiB in pools of
512 MiB at `--load 20`, and with blocks of 1 MiB in pools of 2 GiB at `--load 5`. `drawn` is the worst and the mean of
24 seeds, in pools of 1 GiB at `--load 5`. Each cell is one run, and differences of 0.01 are noise.

| | Change | `chat` | Agents | Conversations | `drawn` |
|---|---|---|---|---|---|
| 1 | None | 0.995 | 0.997, 0.959 | 1.267, 1.272 | 0.889, 0.985 |
| 2 | **`kMostBytesPerAnswer` from 128 to 64 MiB** | 0.995 | 0.997, 0.955 | 1.267, 1.273 | 0.904, 0.986 |
| 3 | Row 2, with the model's `kGhostsPerValue` from 2 to 1 | 0.995 | 0.982, 0.954 | 1.216, 1.207 | 0.901, 0.984 |
| 4 | Row 2, with `kGhostsPerValue` 4 | 0.995 | 0.982, 0.945 | 1.278, 1.273 | 0.906, 0.985 |
| 5 | Row 1, with `kTailHandicap` from 150 to 450 ms | 0.992 | 0.985, 0.958 | 1.273, 1.273 | 0.864, 0.981 |
| 6 | Row 1, with a handicap of at least a 16th of LRU's lifetime | 0.995 | 0.997, 0.969 | 1.277, 1.271 | 0.894, 0.985 |

**An empty owner's share** was allowed to go from 5 to 9 times the mean. It was really 8: a writer probes once for each
16 MiB, and one answer drew 128. Half of that costs no hits (row 2), so the share is now 4 and the test allows 5 again.

**Ghosts.** The test wanted the latest 128 evictions remembered, and then only 64. That was because the redesign (10c6eb8)
went from four ghosts for each record to two. Pages were halved only later (dc577a9). The test now builds a table of 128
records, and wants 128 again. Of as many latest evictions as a large table has records, it now
forgets between 0.07% and 1.3%, and with four it would forget under 0.01%. A second test holds that below 1.5%. Four would
cost a master about 12 more bytes for each key, of 100, and gain nothing in the model (row 4), while one is too few (row 3).
The model forgets in exact order, so it does not show what that 1.3% costs.

**A chain's tail.** The test saved a chain in 400 ms, and then in 120. This one is a real limit, and stays. The handicap
was a quarter of a value's lifetime and is now 150 ms, so a save that takes longer goes from its head, unless it has been
read since. The orphans then last less long than the save took, which a new test checks on the old timing. A longer fixed
handicap loses a little (row 5). One that grows with the lifetime is level or slightly better (row 6), and is the thing to
try on real processes if saves that take seconds turn out to matter.

## Still open

- **The agent trace** stays short of 1.05 and of a fill of 95%. It passes 1.05 only where nothing takes time. With
  pools that turn over in a second or two, several per cent of the memory is always being written, read or evicted.
- **Long chains of large blocks in small pools.** When one chain is a sixth of a pool and a pool is 350 blocks,
  saved values fill under 90%, and hits fall to 0.90. No constant that we tried gained more than 0.02 there.
- **A flood's own puts.** With 25 ms and the full-length floods of `poolkv-bench flood`, their p99 is about 300 ms,
  six to seven times that with room. The aim was five. The trial with 60 ms suggests more headroom at such rates.
- **The conversation trace** gets 1.22 on real owners and 1.27 in the model. The difference is not explained.
- The model has no limit on cores, so it says little about latency in a flood.
