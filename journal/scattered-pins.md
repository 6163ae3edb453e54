# Scattered pins

**The problem.** With 14% of a 256 MiB pool pinned, in values of 4 MiB among small ones, a put of 32 MiB was refused
for ever. So were gets and repairs of large values. Every window of that size had a pin in it, a pin moves only into
a free range that holds all of it, and small values that go in the order of their use leave no such range. After
evicting an eighth of the pool the owner gave up.

## The options

| Option | Why not, or why |
|---|---|
| Evict whatever lies in one window | The pins in it stay. It cannot help a pool that holds only pins, and it cuts chains, as [out of turn](out-of-turn.md) found. |
| Keep pins at one end of the pool | A block has its place before it is known to be pinned, and deletes scatter pins again. |
| Have the compactor first make a range for the pin | Built, and measured below. It cannot help when every gap is smaller than a pin. |
| Slide a block over its own bytes, on the thread that moves | The copy would exist but be unreadable for a while. Every reader, sender, check and report of a missing copy would need that new state. |
| **Slide it within one step of the owner** | Nobody can see it half done, so nothing else changes. The owner stalls for the copy, which makes it the last resort. |

When all gaps are smaller than all pins, no copy that spares the old bytes is possible. So some form of sliding was
needed in any case, and the question was only whether anything else is.

## What it costs

In the unit tests' pool, a fifth is pinned in blocks of 8 MiB, and the rest is blocks of 256 KiB that are used in random
order. Eight blocks of 64 MiB are then added and leased. The cells give the share of the pool that holds unpinned values
afterwards, which was 0.79 before, and the longest wait in that pool's own time.

| | 1 GiB | 4 GiB | 32 GiB |
|---|---|---|---|
| Slide only if *every* window that was tried has a pin | 0.67, 45 ms | 0.43, 71 ms | 0.34, 228 ms |
| **Slide if *any* has** | 0.68, 50 ms | 0.67, 85 ms | 0.68, 149 ms |
| And before that, make a range for the pin by moves (5fbe766) | 0.71, 84 ms | 0.75, 536 ms | 0.75, 136 ms |

The last row evicts less. But its two searches can undo each other's work, and it never served 5 of 300 random pools
that the second row serves. So a waiter that pins obstruct may still cost an eighth of the pool, as it did before when
it was refused in the end.

The model gives the same figures as before, to the last digit, on `chat`, on both traces, on 16 drawn workloads, and on
floods with `--pinned` 0.1, 0.3 and 0.5. On `chat` in pools of 256 MiB with `--pinned 0.5`, hits went from 0.579 to 0.580.

## Wrong guesses

- That sliding could serve any waiter that evictions had not, pins or no pins. Without pins, more evictions are
  quicker: the longest wait while sizes swing among leases went from under 20 ms to 71.
- That one window without a pin shows that evictions will soon help. It may hold one large value instead, and then
  most of the pool went before that value had a place. This is the first row above.
- That the range below a block is free because it counts as free. A cached copy in it may have been leased
  unannounced, and the same slide then failed in every lap. The random test found that, in 2 of 20,000 pools.

## The pool that only looked half pinned

The fault scenario `overload` had failed 2 of 41 runs, with gets that found no room while pins took 50 to 60% of the
reader's pool. We put that down to scattered pins, and with sliding it passed 100 runs. But then it failed 2 of the next 150,
against 1 of 100 without sliding.

In all three, the pool was really full. Beside its large pins it held about 3,000 pinned values of under 1 KiB, each padded
to 4 KiB, which is half of a 24 MiB pool. The status counted bare sizes, and so called the fleet healthy.

| Option | Why not, or why |
|---|---|
| Keep a part of each pool from pins | With that padding, the scenario pins up to 95% of the whole fleet. Repairs would lack room instead of gets. |
| Pad less in every pool | The index and each worker's lease table would grow in proportion, and a large pool never holds that many values. |
| **Pad less in small pools, and report pins with their padding** | The padding is there to bound the number of slots, and 64,000 of them cost next to nothing. |

Only the last was built. `overload` then passed on 400 new seeds, and `small-pools` on 100. A pool can still be filled
with pins, and its gets then fail, but the status now says so.

## A read that waited for itself

The independent check restored a chain as large as the pool, among 40% of pins. A quarter of those restores came up short, as they had
at 832a25f, but now after 2 s and not 0.1. The slider had counted the blocks that the waiting read itself held as room that would come.
They now end a stretch, as leases do, and the wait is 0.1 s again. The short prefix remains, since a restore still takes room for
all its blocks at once. With [the window](window.md), that check passed.

## The evidence

`Space.ABlockGetsAllTheRoomThatPinsAndLeasesLeave` builds pools with random pins, leases and cached copies, works out
the widest room from a map of its own, and asks for exactly that. It passed on 20,000 pools, and runs 500.

The simulator slides only 3 times in 150 seeds, so `tests/cluster/space/test_sliding.py` makes real owners slide in every round, while gets, streams and
copies check every byte. An owner that unpublishes a block only after sliding it failed that test in 5 runs of 5. In a longer run,
three owners slid or moved 78 GB in 150 s, beside remote reads and a fast scrub. None of 264,000 reads was wrong, no pin was lost, and no copy was condemned.
