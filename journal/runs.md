# A run of blocks as one thing

**The problem.** We moved 0.80, 0.80 and 0.73 of memcached's bytes for a core-second, where the aims are 1.25, 1.25 and 1.0. On the conversations, second copies took a third of the time.
[An earlier profile](credit.md#a-run-as-one-thing) had left a run little to gain, so it was never built. Now most of it was, and that profile was right. **The aims are still missed.**

"AMD" below is a VM with 32 EPYC cores. "Intel" is five cores of a **busy** Xeon, where two fleets ran side by side at a sixth of the rate. There, equal fleets differ by about 3%.
The switches and scripts are in e03c6218, which was then reverted.

## The roofline

A small program sends runs of 24 cold blocks from one pool to another, and checks them. These are µs on a core for 256 KiB, the sender's + the receiver's.

| | AMD, two runs | Intel, three runs |
|---|---|---|
| A header and a `sendfile` for each block, as we do | 35 + 69, 28 + 59; again 24 + 63, 29 + 51 | 16 + 71, 13 + 70, 15 + 70 |
| No headers | 35 + 54, 30 + 52 | 15 + 72, 13 + 65, 14 + 67 |
| And one call for four blocks, at each end | 27 + 47, 28 + 48 | 19 + 77, 19 + 73, 14 + 75 |
| Through a buffer of 256 KiB, and on past the cache | 30 + 52, 24 + 69 | 15 + 64, 13 + 60, 17 + 68 |
| `send`, which copies | 53 + 50, 57 + 51 | 71 + 76, 45 + 60, 52 + 65 |

`sendfile` hands over single small pages, even of a huge one, and the receiver copies each by itself. So the cost goes with the bytes, and hardly with the calls.
On `conversations-fast`, our threads for saves take about 170 µs for a block, where this takes 90, and all processes together 550.

For each saved block, those threads made 10 system calls and 1.2 context switches. The worker made 0.8 mappings, and had **12 page faults** where 4 were expected.

## What was kept

| Change | What it gains by itself |
|---|---|
| **A link tells the core of a whole turn's events at once** (86d9aaa1), and values that were only served need no poll | On AMD, a fifth fewer switches in the threads for saves: 15 to 16 thousand a second, not 20. On Intel no time that shows. |
| **Mapping ahead reads the end of each 64 KiB** (05a2cbff), and rooms are mapped at addresses that suit | 4 faults for a block, not 11.3. To fill one takes 30 µs and not 41 on AMD, and 33 and not 48 on Intel (a small program, one run each). |
| **The log leaves its first, growing segment early** (6b5df72f) | The logs' threads take 8 to 16% less time in six pairs of runs on AMD. It matters only for 8 MiB after a master's start. |
| **Second copies come through a buffer in the cache** | 3 and 6% of those threads' time on Intel. On AMD it cannot be told from the drift. |
| **Moves store past the cache** | The mover takes 13, 14 and -1% less on `chat`, which is 0.2% of all |

The faults were a mistake of ours. The first fault of a mapping maps 16 pages from its start, wherever that lies. Our read at the next multiple of 64 KiB then found its page mapped, and mapped no more.

All together, on AMD, with [tagged keys](tags.md) and before rounds were paced by their commands. Three runs each, in this order. The host stole time in most, and more as a round went on, **which flatters the first row**.

| | GB a core-second | Save p50, ms | p99 | Stolen, s |
|---|---|---|---|---|
| `conversations-fast`, with all | 0.103, 0.105, 0.085 | 7.8, 7.7, 15.8 | 39, 41, 76 | 0, 0, 36 |
| Without the buffer | 0.087, 0.096, 0.077 | 10.9, 8.7, 24.6 | 61, 46, 126 | 14, 1, 59 |
| With none | 0.086, 0.094, 0.071 | 10.5, 9.4, 33.7 | 76, 55, 184 | 8, 1, 51 |
| `chat`, with all | 0.804, 0.922, 0.727 | 5.4, 4.6, 7.0 | 19, 16, 28 | 0, 0, 12 |
| With none | 0.829, 0.860, 0.782 | 5.2, 4.9, 5.8 | 18, 18, 25 | 0, 0, 5 |

The owners' main threads, which none of this touches, differed by a tenth too. So we believe in about 4% on the conversations, the sum of the parts, and **in nothing on `chat`**.

## What was not

| Trial | Result |
|---|---|
| One message for a run's `Store`s, and one for its `Stored`s | Owners 0.72 and 0.64 cores, with it and without (Intel). The notes shared a send already, as the asks, the commits and their answers do. |
| A run lies together in the pool (80d6e642) | Nearly half as many mappings, but no time that shows. The model's hits on the agent trace fell from 0.947 to 0.941 over six seeds. Applied to mixed sizes too, it doubled the bytes moved. |
| One probe for a request, or two, and not up to eight | About 2% of all time, with one. The model's hits fell from 0.944 to 0.930 and 0.936. |
| Twice the credit, while puts are decided within 25 ms | In a burst on four cores, the least saved was 85.0, 86.4 and 85.0% against 85.6, 87.5 and 85.6, and restores' p50 a third longer. Always twice: 84.8 and 83.5. |
| No hurry for evictions until a whole headroom is asked for | The masters took 0.32 cores either way (Intel, one pair) |
| Direct reads through a buffer too | Nothing (Intel, one pair) |
| Huge pages for the heap | Nothing. A chase through 8,000 pages took 17.6 ns a step and not 18.5, so that VM's host probably has small ones. |
| Turns of 16 MiB, windows of 3 MiB, no yields | Not known. We ran two fleets at once on AMD, and the host stole so much that both shed saves. None looked better. |

One reply and one `sendfile` for a run was measured only in the small program. It could win up to 15 of the 550 µs, and needs runs that lie together. Pushing the bytes with the `Store` was again not built.

## Where a save's time goes

p50 / p99 of each window's steps in ms, one run each on AMD, with 4 to 15 s stolen:

| | Credit | Room | Filling | Second copy | Commit |
|---|---|---|---|---|---|
| `chat` | 0 / 0 | 0 / 2 | 0.6 / 5 | 1.8 / 10 | 2.0 / 12 |
| `agents-fast` | 0 / 19 | 0.1 / 5 | 1.6 / 5 | 4.4 / 18 | 2.2 / 8 |
| `conversations-fast` | 0 / 18 | 0.1 / 5 | 1.1 / 6 | 3.6 / 16 | 2.8 / 10 |

We had blamed evictions for the tail. It is the credit, which in pools of 512 MiB is two windows, and the second copy.

## What is left

Of 8.9 cores on the conversations, the threads for saves take 2.8, the masters 2.6, the workers 2.0 and the owners' main threads 1.2. Beside the copies, no function takes 2%:
the code runs cold, since a request wakes some 75 threads. memcached takes 6.1 in all, about what we take without the masters.
An idle fleet of 8 owners takes 0.15 cores, so at low loads it is the masters' rounds that weigh, at about a millisecond each.
