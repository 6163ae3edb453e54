# Where the cores go

`perf record -g` over every process of `chat` at load 5, on 8 owners of 1 GiB, after the first fix
below:

| Part | Share | Of which |
|---|---|---|
| Fetching for restores | 28% | 11% is the socket's copy, and 1% the checksum |
| Workers | 19% | 9% verifying, 4% filling, 2% the checksum |
| Second copies | 18% | 6% the socket's copy |
| Masters | 17% | wake-ups, `fdatasync` and Go's runtime; little of it is Raft or our state |
| Moving blocks to keep the pools full | 8% | nearly all `memmove` |
| The owners' other threads | 9% | wake-ups |

About 40% is moving or reading bytes at the speed of memory. Two costs were pure waste.

**A timer for every packet.** A sixth of the transfer threads' time was a lock released under
`tcp_write_xmit`: the pacing timer. We had switched each connection from the machine's BBR to cubic,
but only after accepting it, and a socket that has begun under BBR goes on pacing. Choosing on the
listener (5206fb4) took 4 owners at load 10 from 2.6 to 2.1 cores, and the whole system from 0.74 to
0.97 GB per core-second (one run each, on a shared machine).

**Go's monitor thread.** Each call into Raft wakes it, and it then polls every 20 µs for a while.
At the demo's load that was 22% of the masters' time and 9% of everything. Go has no setting for
it, but its threads inherit the timer slack that the process has when the runtime starts. With 10 ms
the masters took 0.21 to 0.24 cores, against 0.28 to 0.35 (three pairs of runs, side by side). The
monitor only preempts long goroutines and takes idle processors back, and neither is urgent here.

**Tried and dropped.** An eviction has a commit of its own, with a sync on each master. A trial let
evictions that nobody awaited ride with the next commit of any shard, for up to 10 ms. On the
conversation trace the masters then took 2.1 cores at load 90, against 1.9 at load 70 without it. The
two were never run at the same load, the gain looked like 2% of the whole at best, and it delays room
that a fetch may soon want. It was not committed then; [counting wake-ups](wake-ups.md) later
showed its worth.
