# Fewer wake-ups

**The problem.** `chat` got only 1.07 times Redis's verified bytes for each core-second, and the aim
is 1.5. In a profile at load 4.1, copying, checking and verifying bytes were 21% of the time on an
AMD VM and 35% on an Intel one. The rest had no peak. Counting showed why: 320 requests a second
made 29,000 context switches, 90 each. A trace put one wake-up at 20 µs for the waker, which has to
interrupt a halted virtual core, and as much again for the sleeper, whose caches have gone cold.

So the work was to count wake-ups and remove them. The counts hardly vary, which matters on machines
where the same run's CPU time moves by 15% from one minute to the next.

| Switches a second, `chat` at load 4.1 on 12 cores | Before (9bc6870) | After (ff97509) |
|---|---|---|
| Masters' logs and Go's monitor | 8,843 | 4,870 |
| Masters' main threads | 5,915 | 4,231 |
| Large reads | 4,259 | 3,431 |
| Owners' links and gateways | 3,304 | 2,762 |
| Second copies | 2,698 | 1,842 |
| The transport's timer | 2,044 | 668 |
| Syncs of a log | 2,413 | 1,562 |
| GB per core-second, in the same minutes | 1.02 | 1.24 |

In the end, at 70% of Redis's knee on the AMD VM, the ratio to Redis was 1.3: still a miss. Next to
try: sending a put's bytes with its `Store`, which saves two of its four wake-ups, and a log that
wakes nobody when a follower's answer is about to.

The second column is with `LAZY=1 LINK=512`, and includes the changes in [eviction](eviction.md) that
halved the bytes moved.

**What was kept.**

- **Evictions ride with puts.** An eviction goes with the owner's next frame, and is proposed in the
  master's next round. Only when a block waits for room, or a quarter of the reserve is under way,
  does the owner say `Hurry`. [An earlier trial](cpu.md) of half of this had looked worthless.
- **A master walks its shards only for a round of writes,** and runs only the replicas that have
  news. A lookup used to visit all 48 three times.
- **Blocks that are saved together travel together,** up to 4 MiB to one holder, so that they share
  their notes. That alone gave 7%, in one run each. A reader asks one holder for eight in a row.
- **The core is polled once for a run of events,** and the gateway has no thread of its own.
- **A `Done` waits 48 ms** for its link's next request, and the timer ticks slowly until some pull
  has had to wait.
- **Go's monitor** had two constructors that set its timer slack, and the shorter one won: 1,600 naps
  a second, now 170.

**What was not.** Two clusters ran side by side, each on 16 cores of one AMD VM, and then changed
places. The host's noise then hits both alike.

| Trial | Without | With | |
|---|---|---|---|
| Append to a bare quorum first (1de3e79); masters' cores | 0.96, 0.99 | 0.93, 0.98 | |
| A round at most every 2 ms; syncs a second | 1,595 | 1,560 | saves took 3.2 ms, not 2.2 |
| The same, every 5 ms | 1,595 | 1,208 | saves took 5.5 ms |
| No round while the last is uncommitted; masters' cores on the trace | 1.25, 1.22 | 1.17, 1.12 | nothing on `chat` |
| `O_DIRECT` for the log; µs of CPU for a sync | 59, 46 | 50, 40 | |

Only the first was run side by side; the others took turns on 12 Intel cores, and were not committed.
The quorum should have saved a third of the syncs and saved a ninth: a follower already merges what
several leaders send it at once. That was not worth a timer and a rotation in the consensus code.

## Threads that pile up on one core

On the AMD VM, with 27 of 32 cores idle, most wake-ups went to a core that was busy, and
waited there for 1.1 to 2.3 ms at p99. Linux takes a halted virtual core for a preempted one and
passes it over, and a socket's wake-up hints that the waker is about to sleep. This is most of the
distance between a large restore's p50 and its p99 there. Side by side again, restore p99 in ms:

| Trial (ff97509 has the first two) | Without | With |
|---|---|---|
| `poll` before `epoll_wait`, which drops the hint | 9.3, 7.2 | 10.6, 7.7 |
| Each thread for large reads on two cores of its own | 6.9, 8.8 | 6.5, 8.8 |
| `SCHED_BATCH` for large reads and saves | 7.3, 7.4 | 6.3, 7.2 |

None is clearly better here. Runs made one after another had shown a gain of 10 to 20% for the first
two, which was the host's mood. The third [helps when cores are short](small-behind-large.md), and was
taken for that. The fear that it would do harm beside busy programs was not borne out: with a busy
loop on each of 12 cores, the p99 at load 2 was 10.1 and 9.0 ms with it, and 7.4 and 9.3 without.

## A stall of 30 ms

The p99.9 was 25 to 50 ms on 32 cores, and 10 to 13 ms on 16. The wrong guesses were delayed
acknowledgements and closed windows: larger receive buffers ended the closed windows and changed
nothing. More cores mean more stripes, and those took the owner past 256 open files. When the kernel
doubles the table of a process that has threads, it waits for a grace period, measured at 30 to
35 ms. The daemons now grow the table as they start. That was not run as a trial of its own; afterwards the
p99.9 on 32 cores was 14 to 16 ms, at load 10.

## One remote get

A get wakes six threads in a row: the owner, the master, the owner, the source, the receiver and the
worker. On the Intel VM each takes about 50 µs, and the code between them 150 µs in all, since it
runs cold. Giving the first and third to one thread changed little. Two designs would remove a
wake-up, and were not built:

- The master could pass the request on to the source. That doubles its frames, which are what limits
  it at 600 hosts.
- The reader could guess a holder from the key and fetch during the lookup. Placement would then have
  to follow the key and not the load, and every reader of a hot block would go to the same owner.

What is left is not to sleep. With `--spin`, the threads on that path poll for a while first. It
costs up to five cores in an owner, so it is off unless asked for.
[performance.md](performance.md#remote-gets) has the figures for both.

## Polling only while an answer is due

Three of the six threads wait for something that they have just asked for: the owner for the lookup, the receiver for
the bytes, and the worker for its reply. Each now polls for up to 300 µs, within a tenth of a core (`dfd8c5f`). The
receiver's thread is woken as the ask leaves, so its wake-up overlaps the source's. Having the owner's one thread take the
small pulls as well would save that wake-up altogether, but a 2 MiB pull would then hold up lookups and renewals.

`poolkv-bench remote --only wire --samples 120` on a VM with 32 AMD EPYC cores, as p50 / p99 in µs:

| | 256 KiB | 1 MiB | The owners' CPU for a 1 MiB get, µs |
|---|---|---|---|
| No polling, two runs | 508 / 776, 519 / 907 | 792 / 1,167, 874 / 1,200 | 936, 1,012 |
| All three poll, two runs | 453 / 931, 559 / 1,183 | 550 / 972, 677 / 976 | 795, 976 |
| All but the worker | 455 / 894 | 686 / 1,216 | 1,056 |
| All but the receiver | 538 / 903 | 690 / 1,167 | 910 |
| `--spin 20ms` | 281 / 424 | 488 / 690 | 13,541 |

So it takes about a quarter off a 1 MiB get at no cost in CPU, and nothing that can be told from noise off a small one. It does
not do as well as `--spin`, which also keeps awake the three threads that wait for a *request*, so `--spin` stays. On `chat` it made no difference
to restores, and cost the workers 0.13 of a core, since a chain's lookup takes longer than 300 µs on that machine. A worker
therefore polls only if its last small request was answered that soon.

Quorum reads and hedges set a timer for nearly every read, and nearly all are needless by the time that they ring. The owner now
puts its timer off when it can, which costs a system call and saves a wake-up. On `chat` the difference was within the noise.
