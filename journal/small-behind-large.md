# Keeping a small restore ahead of large ones

**The problem.** A small get can wait behind large ones in four places: a connection, a thread, a
core, and the network's queue.

- **Connections and threads.** Each urgency has its own connections, and small reads, large reads and
  background work each have their own threads. Chunks of several urgencies on one connection were not
  built: the bytes that are already in its socket, up to 4 MiB, would stay ahead.
- **Cores.** Short time slices help a little: see [waiting-for-sockets.md](waiting-for-sockets.md).
- **The network.** Small reads and the masters' links use the first band of the host's queues, and
  carry DSCP AF41 for the switches.

**Measured** with `poolkv-bench remote --only crowd` on a loopback limited to 5 Gbit/s, where 256 KiB
take 420 µs. The machine was heavily loaded, so only the p50 means anything. In µs:

| A small get behind | nothing | restores | saves | both |
|---|---|---|---|---|
| One queue for all packets | 343 | 21,430 | 12,943 | 22,479 |
| Bands, first try (`ab804c8`) | 415 | 4,899 | 989 | 4,833 |
| Bands | 345 | 1,010 | 1,010 | 973 |

The first try had two faults. An accepted socket does not inherit its listener's band, so the masters'
answers stood behind the large reads. And saves had the last band, where they starved: some took
2.8 s, and their sources were taken for silent. There are now two classes, urgent and the rest.

```sh
unshare -n sh -c 'ip link set lo up txqueuelen 1000
  tc qdisc add dev lo root handle 1: tbf rate 5gbit burst 256k limit 8m
  tc qdisc add dev lo parent 1:1 pfifo_fast   # leave this out for one queue
  build/bin/poolkv-bench remote --only crowd --samples 300'
```

## A link that ignores priorities

TCP fills its queue, and the lookup and the bytes each wait through it. So the receiver rations the
bytes that each bulk lane has asked for (`src/transfer/policy/inflight_limiter.h`), to what the lane has ever brought in
a millisecond. Pieces that are four times overdue stop counting, and a silent source's never count, so
no stopped or relaying source holds the ration. With one queue at 5 Gbit/s, behind restores, in µs:

| | Their GB/s | p50 | p99 |
|---|---|---|---|
| No ration | 0.60 | 20,120 | 28,639 |
| Always, 2 ms and at least 1 MiB (`2a89e31`, `H=2000 L=1024`) | 0.60 | 5,161 | 7,062 |
| Always, 1 ms and at least 512 KiB (`2a89e31`) | 0.57 | 2,990 | 4,243 |
| **Once small reads are late**, two runs | 0.56, 0.57 | 2,417, 2,499 | 3,121, 6,701 |

The small gets' own bytes take the rest of the link. A ration that is always in force looked free on
one machine. On separate ones, with tunnels of uneven speed, it made a fan-out take 265 ms in place of
170, and 224 with a ration four times as large. Part of that was a single piece under way at a time,
which is mended; but a window in order also lets a slow source keep a fast one waiting. So it comes
into force, for a minute, only after four small reads in turn have been four times too late while more
than a ration was under way. Those four pay in full.

**Not solved:** bytes that *other* hosts have asked for. On this loopback all four share one queue, so
behind saves or repair the p99 is still 22 to 27 ms. On a real network they meet in the source's own
queue, which is the host's to order by bands, or in a fabric that is full.

## Where it waits when the link is not full

We followed each small get backwards through a trace of the scheduler, from wake-up to waker. On the
32-core VM, behind restores, the middle gets took 1,170 µs against 390 when quiet. About 450 µs of that
were spent ready to run, behind another thread, **while most cores were idle**: the guest takes a halted
virtual core for a preempted one, and wakes threads onto busy ones. The rest is the same code, running
up to three times slower. In the slowest twentieth, the largest parts were the reader and the small
reads' thread waiting behind the crowd's own *workers*, which check and fill blocks in slices of 3 ms.
The core's mutex and the master were minor.

Tried for the bulk threads (`41af582`, `5cf6bea`):

| | Result |
|---|---|
| `SCHED_BATCH` | no change here; kept for [large restores](striping.md) |
| Yield after each 256 KiB | p50 a quarter less in one traced run, the same p99; `chat`'s p99 was worse, 13.5 and 18.4 ms against 11.2 and 12.5 |
| `SCHED_IDLE` | the same gain, and it could starve a thread that holds the core's mutex |
| Nice 10, slices of 6 ms, or the ration always in force | no change |

None moves the tail, since the threads in the way are not ours. Next would be for a worker to ask for
a short slice while it waits, which a library should not do unasked, or cores set aside for the owner.
