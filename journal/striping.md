# Stripes, by the square root of the work

**The problem.** One stream is one core's `memcpy`: 8 MiB take 2.4 to 2.7 ms, and the best bare copy,
on 8 or 16 streams, takes 0.8. But each stripe costs wake-ups at both ends, which on a VM are
about 100 µs of CPU.

**First try** (`766f5b8`): pieces of 256 KiB, as many as there are idle threads. With the transport
alone, 1 MiB in four pieces took 353 µs and 1,203 µs of CPU. In two it takes 370 µs and 742.

**The choice.** With n links the work takes bytes / n and costs n wake-ups, so n grows as the square
root of the bytes *under way in the lane*: 2 pieces for a lone 1 MiB, 8 for 8 MiB, and none for a
restore that already has enough blocks to keep the threads busy. Saves are cut a quarter as finely.
A pull never waits for a new stripe to connect, and an owner opens at most 512 stripes in all. It opens them only to
a source that it has [lately used much](stampede.md).

**Against no stripes** (`a328531`, `POOLKV_TRIAL=no-stripes`). A quiet 32-core VM, the whole get, p50
in µs, three runs:

| | Stripes | One link for each source |
|---|---|---|
| 1 MiB | 841, 759, 854 | 821, 690, 808 |
| 8 MiB | 1,617, 1,429, 1,486 | 2,711, 2,433, 2,695 |
| 32 × 1 MiB from three sources | 3,203, 3,219, 3,104 | 5,586, 5,160, 5,750 |
| `chat`, restore p99 | 9,732, 7,258, 8,176 | 10,650, 10,584, 12,550 |
| `chat`, GB per core-second | 0.75, 0.79, 0.75 | 0.88, 0.87, 0.83 |

Stripes cost about an eighth of the work per core, and take a quarter off the p99, which is the
number that matters. Two stripes for 1 MiB gained nothing on that machine, though on another they take
a bare copy from 320 to 220 µs.

**Blocks in company.** A restore of many blocks has several sources already, so a link now takes up
to 2 MiB of them before a stripe is used. A lone block is cut as before. At 4 MiB, beside a cluster
with 2 on the same VM, `chat` got 0.96 GB per core-second against 0.93, twice, at the same p99; its
large restores took a tenth longer at p50. That trial also asked one holder for neighbouring blocks.

## The tail of a large restore

32 blocks of 1 MiB came at 68 to 75% of the best bare rate. A trace of the scheduler showed two losses.
The thread that writes the asks lost its core to the first source that it woke, with the others yet to
be asked. And three sources take a few more links than there were threads, so one thread had two,
and worked on alone at the end. A quiet 32-core VM, p50 in µs and as a share of the bare rate:

| At `9837f4f` | | |
|---|---|---|
| As it was | 3,875, 3,564, 3,465 | 0.74, 0.75, 0.79 |
| Bulk threads never preempt (`BATCH`) | 3,564, 3,449, 3,400 | 0.79, 0.78, 0.84 |
| **And twice the threads, for the same links** (`CREW`) | 3,596, 3,318, 3,252 | 0.78, 0.88, 0.85 |

On 8 busy cores the two together took `chat`'s p99 from 18.5 and 13.7 ms to 11.2 and 12.5.

Later, on a VM whose bare copy was faster, 3 MiB for each link gave 0.70, 0.74 and 0.69, and 2 MiB gave
0.80, 0.76 and 0.78 for 11% more CPU time. We kept 2, since these restores are the tail.

The bare copy takes about 2.3 ms there, and 1.6 with `sendfile`. We take 3.0, which includes a round of
lookups and a checksum. A link for each block is what is left to try, at a further cost in CPU.

## Into the caller's buffers

`restore_into` had never been timed, and took 12 ms for 32 MiB that were already local. GCC 12's
`std::ranges::copy` falls back to a loop over single bytes when they are const. With `memmove` it takes
3.8 (`912f3a1`).

It now also copies each leading block as soon as that is in the index, without waiting for the owner's
answer. Several smaller requests would have needed no looking, but each would pay for its own round
of lookups. On 8 cores, 32 remote blocks took 5.8, 6.1 and 6.1 ms against 7.9, 7.1 and 6.8. On 32 cores
they take as long as the fetch and the copy together, probably because all blocks arrive at about the
same time. [Streaming restores](streaming-restores.md) has what replaced the looking.
