# One pass for each copy, and one mapping for each window

**The problem.** On its own host a put went over its bytes four times: a `memcpy`, a CRC32C of the target, a `memcmp`, and the owner's check 100 ms later.
A copy out of the pool went over them twice. Each slot was also mapped and unmapped by itself, which took longer than copying 256 KiB.

The figures up to [the last section](#what-each-change-gains) are medians from small programs on one core of a Zen 5, in a virtual machine that was **busy**
(a load of 150 to 200 on 32 cores). They served to choose, and differ by up to a fifth from run to run.

## The copy

ISA-L 2.30, which we use already, has no copy that takes a CRC32C. So `base/checksum_kernels.cc` has one loop that loads a line, stores it past the cache, and folds it
into the checksum by carry-less multiplication. A small type for each of AVX2 and AVX-512 holds a line.

| µs for 1 MiB, to a cold target | Source in the cache | Source cold |
|---|---|---|
| The roofline: stores past the cache, and no checksum | 29 | 48 |
| **One pass, AVX-512** | 31 | 45 |
| The same with no prefetch, or 2 KiB ahead and not 4 | 29, 31 | 50, 51 |
| The same with ordinary stores | 54 | 62 |
| **One pass, AVX2** | 56 | 53 |
| Two passes, with ISA-L's code for AVX-512 | 49 | 65 |
| Two passes, with its code for other processors | 67 | 100 |
| One pass in 128 bits, for processors without VPCLMULQDQ | 92 | 93 |

The last would have spared us a second way to copy, but the multiplier limits it. Such processors keep their two passes out of the pool.

**A mistake.** On the way in, they at first kept the `memcpy` and the checksum of the target, and lost only the `memcmp`. So did pieces under 16 KiB. But then a stray write between
those two steps got a valid checksum. They now go through 16 KiB of the stack. With the checksum before the stores, that was 10 to 15% slower than 0.1's three passes.
With the checksum after them, it runs while they drain.

## The checksum alone

A core has two units that can take a CRC32C, and ISA-L uses one at a time.

| µs for 256 KiB | In the cache | Cold |
|---|---|---|
| **ISA-L with AVX-512**, which multiplies | 4.5 | 8 to 10 |
| Both units, AVX-512, with a fifth or a third of the lines for the CRC32 instruction | 4.8, 4.1 | 8.9, 8.5 |
| Both units, in four separate streams | 3.5 | 15.6 |
| ISA-L without AVX-512, which has only the CRC32 instruction | 9.9 | 16.2 |
| **Both units, AVX2**, line by line in turn | 5.7 | 8.7 |

With AVX-512 the library is within a tenth of the best that is not slower on cold bytes, so it stays. With AVX2 alone we use our own. The two were compared only on this Zen 5.

## The mapping

Only the rooms that are being filled may be writable. Their neighbours are published, and an owner that trusts its memory verifies no view.

| µs to fill one room, with the one-pass copy | 4 KiB | 256 KiB | 1 MiB | 8 MiB |
|---|---|---|---|---|
| The roofline: a mapping that is always writable (not safe) | 0.3 | 9 | 32 | 258 |
| A standing second mapping, opened in whole huge pages (not safe) | 7 | 15 | 40 | 279 |
| The same, opened for the room alone: the first time | 7 | 31 | 80 | 357 |
| and when this worker has filled that room before | 5 | 18 | 54 | 316 |
| `pwrite` to the pool's file, and then the checksum | 1 | 15 | 63 | 699 |
| 0.1's mapping for each room | 11 | 33 | 80 | 489 |
| The same, at an address that suits huge pages | 10 | 33 | 80 | 349 |

While another thread of the worker runs, each unmapping or `mprotect` costs 15 to 20 µs more, to interrupt its core.

- **The standing mapping** was the plan. But to open part of a huge page splits it into small ones, so it gains only once those are mapped. That takes 2 MiB of page tables for
  each GiB in each worker, or [2.9 GiB on a host](pool-memory.md). And one of 24 workers comes back to a room of a 64 GB pool about once an hour. It would shine mostly in benchmarks with small pools.
- **`pwrite`** is the best for a lone small value. But the kernel holds the file's lock meanwhile, so a worker that is throttled in the call holds up the others beyond their timeouts. Each client would also keep a file open for each GiB.
- **Chosen: one mapping for a window.** Rooms that lie together are one run, whose whole huge pages are mapped as such, and up to 32 runs are unmapped at once. Nothing lasts beyond the call.
- `MADV_POPULATE_READ` took 63 µs for a MiB, and `MADV_POPULATE_WRITE` 235, where a read in each 64 KiB takes 28. Timing those showed that the reads missed a room's last pages, unless it began
  at a multiple of 64 KiB. That cost 9 µs for each room. [They missed others too](runs.md#what-was-kept).

A lone value under 2 MiB still pays for its mapping, about 10 µs and 35 µs for each MiB. That is the room that is left. Protection keys could take it, but this machine has none.

## The second check

The owner read each new value again after 100 ms, to find a late write. Only a slot [in place](writing-in-place.md) can have one, so a commit now says which slots those were.

## What each change gains

These are from a quiet machine with 32 Zen 3 cores, which have AVX2 but no AVX-512. Commit e1a1208b has every variant behind a switch, and `bench/one_pass_trial.py`, which ran them in turn, three times,
with the later copy through the stack added. `poolkv-bench limits` gave 16.2 GB/s for a bare copy past the cache there, and **15.6 GB/s for the copy with its checksum**.

`poolkv-bench copies`: the worker's time on its cores for each value, in µs, as the median of three runs. A call's messages and wake-ups are part of it.

| `put_many` of | 4 KiB | 256 × 4 KiB | 256 KiB | 16 × 256 KiB | 1 MiB | 16 × 1 MiB | 8 MiB |
|---|---|---|---|---|---|---|---|
| As in 0.1 | 93 | 19.3 | 177 | 107 | 310 | 298 | 1,905 |
| With only the one pass | 89 | 14.6 | 133 | 60 | 199 | 185 | 1,034 |
| With only the one mapping | 96 | 2.0 | 150 | 71 | 316 | 267 | 1,741 |
| **With both** | 82 | 2.0 | 139 | 42 | 223 | 146 | 748 |
| The same code once more, which shows the noise | 89 | 2.2 | 141 | 44 | 288 | 182 | 1,126 |
| As on a processor without VPCLMULQDQ | 91 | 2.2 | 151 | 58 | 298 | 225 | 1,602 |
| The standing mapping | 70 | 9.6 | 103 | 46 | 183 | 128 | 702 |
| `pwrite` | 52 | 2.5 | 110 | 66 | 294 | 248 | 1,855 |
| A local `get_many_into`, as in 0.1 | 11 | 1.7 | 47 | 48 | 206 | 208 | 1,806 |
| **and in one pass** | 8 | 1.5 | 35 | 34 | 103 | 184 | 1,053 |

That pool is nearly empty, so its rooms lie together and are used again at once. That is the best case both for runs and for the standing mapping.

`bench/main_job.py --stores poolkv-copies chat` has full pools. All three runs, with at most 0.6 s of stolen time each:

| | Verified GB for each core-second | A save's p50, ms |
|---|---|---|
| Copies as in 0.1 | 0.645, 0.650, 0.737 | 6.5, 6.5, 5.5 |
| With only the one pass | 0.683, 0.721, 0.761 | 6.0, 5.7, 5.4 |
| With only the one mapping | 0.613, 0.695, 0.739 | 6.9, 6.0, 5.6 |
| Only without the second check | 0.631, 0.707, 0.747 | 6.8, 5.8, 5.5 |
| **All three** | 0.671, 0.705, 0.768 | 6.3, 5.8, 5.4 |
| The standing mapping instead | 0.666, 0.691, 0.746 | 6.3, 5.9, 5.6 |
| `pwrite` instead | 0.647, 0.632, 0.737 | 6.6, 6.8, 5.7 |

The machine drifted by more than any gain. Within each round the one pass gained 3 to 11%, and all three 4 to 8%. **The mapping and the check show no gain of their own here.** Hits stayed at 0.996 to 0.998 of an ideal LRU's.

From Python and the tool, the wait in ms, before and after:

| | 4 KiB | 1 MiB | 32 MiB |
|---|---|---|---|
| `store.put` | 1.9, 1.7 | 2.4, 2.1 | 13.6, 9.5 |
| `store.get_many_into`, local | 0.002, 0.002 | 0.15, 0.09 | 1.2, 0.86 |
| `poolkv put` | 10, 10 | 13, 14 | 83, 74 |
| `poolkv get` | 7.2, 6.9 | 8.0, 8.8 | 19, 18 |

Most of the tool's time lies outside the client's call. `poolkv put` grew its buffer as it read. With that reserved at once, 32 MiB took 54 ms instead of 80 (medians of nine, in turn, on the busy machine).
