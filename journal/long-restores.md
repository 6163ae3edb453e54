# Long restores, and crowds of readers

Two figures of [the main job](main-job.md) were bad: a prefix of 9 GB came at 55% of the bare rate, and `fanout` had become slower than at the baseline.
Each trial below was a switch that one running fleet tried in turn, on the VM with 32 cores. The losers were mere constants, and are not kept.

## The long prefix

The reader's pool had 512 MiB, and a direct read was charged to the budget for views, though it takes no room. So the prefix came in over 50 rounds, each with its lookups and its last link to wait for.

| One restore each, on one VM with 8.6 s stolen | GB/s |
|---|---|
| As it was | 13.0 |
| **No charge to the budget** (`45e6072c`) | 17.4, 17.9, 19.0 |
| And 12 streams in place of 16 | 16.9 |
| And **24 streams** | 23.3 |
| And 32 | 24.6 |
| And a third as many bytes on a link in a round | 16.7 |
| And reads of 128 or 512 KiB in place of 256 | 20.2, 19.1 |
| And 100 µs of polling before each sleep | 19.7 |
| And a corked link | 19.6 |
| And `SO_RCVLOWAT` of 256 KiB | 23.6 |
| Bare TCP on 16 streams | 19.2 |

On a quiet VM the first two changes together gave 25.1 on new links, and then 23.6 and 24.9, where bare TCP on 16 streams moved 21.2. The bare copy was not tried on 24.
There a low-water mark gave 24.2 to 26.7, a cork 25.5 and 25.7, and larger receive buffers 25.6 and 26.8. So the mark's first figure was mostly luck.

## Runs of small blocks

`sendfile` ends each value with a packet of its own, and the reader is woken for each packet. The link is now corked during a run, and the reader sleeps until the rest of a chunk is there (`4494e069`).

| `agents-fast`, one run each, under 0.3 s stolen | Restore p99, ms | GB a core-second |
|---|---|---|
| As it was | 15.7, 14.5, 14.3 | 0.492, 0.529, 0.511 |
| **Cork and low-water mark** | 12.9 | 0.554 |
| Larger receive buffers | 13.6 | 0.529 |

That is one run, and the two were not measured apart there. One `sendfile` for a run was not built: each value has a signed header before it, and values seldom lie together.

Nothing else was beyond the drift. `conversations-fast` had a p99 of 5.8 ms, 6.3 with 1.7 times as many streams, and 6.1 with polling. A cold 32 × 1 MiB took 3.5 to 4.0 ms as it was, and
3.4 to 4.3 with more streams, larger buffers, a cork, a mark, polling, or the worker woken before the holders. Bare TCP on 8 streams drifted over the same range, and the lookup was 0.4 to 0.5 ms of each.

1,024 tiny values on one link used to end as silent. A holder now has 5 µs more for each, and none of 30 such loans did, on four shared cores.

## What stays missed, and why

- **Bytes for a core.** In a profile of the agent trace on four shared cores, at a quarter of the load and without the start's page faults, the masters had about 35% of the time and the saves' transfers 16%. The threads that
  send and receive restores had 17%. Sending without a copy costs two thirds as much as receiving, or more, since `sendfile` counts references page by page and does loopback's receiving too.
- **The p99.** It is that of the longest restores, which are bound by the kernel's copy into cold memory on cores that the saves share. More streams do not shorten them.
- **A lone cold block.** It takes twice as long as after a `match`, and the difference is the lookup's wake-ups.

## The crowd

| `fanout`, the last reader's wait in ms | 8 hosts | 32 hosts |
|---|---|---|
| The baseline, 615c8e64 | 409, 382, 303 | 180, 140, 195 |
| After direct restores | 603, 458, 373 | 339, 215, 237 |

We suspected the single poll for a run of pulls, the lock that spins, the 15 threads that help to verify, and the new checksum. **All four guesses were wrong.** On 8 hosts:

| Two runs each | ms | Core-seconds in checksums, for five rounds |
|---|---|---|
| First VM: as it was | 502, 520 | |
| A poll for each pull, and no spinning | 487, 544 | |
| No helpers | 568, 570 | |
| Second VM: the baseline | 418, 384 | 31, 25 |
| As it was | 471, 584 | 45, 50 |
| With the baseline's checksum | 560, 459 | 55, 42 |

So the wait is that of 5,000 threads that each verify 16 MiB, and with the same checksum they now spent 1.7 times as long on it. A reader that waits for a fetch need not verify, and one that comes later must.
We infer that more now come later, but did not count them, nor find the commit that made it so.

The cure leaves that race out of it. Threads of one client that want the same view's checksum share a pass over it (`4494e069`). Each takes only a pass that began after it came, so the promise is the same.
To take any recent pass would have been simpler, and would have weakened it. **Readers in separate processes gain nothing.**

With 2,000 threads and 8 hosts on four cores of a busy machine, in turn, the wait was 294, 349 and 346 ms before, and 88, 120 and 141 after.
