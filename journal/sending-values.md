# Sending the pool's own pages

**The problem.** `send` copies a value into the socket, and `recv` copies it out. `sendfile` saves the
first copy, but the kernel then reads the pool after the call has returned. On loopback it does so
until the receiver has read the bytes, even after the connection has been reset.

**Measured** (`a328531`, `POOLKV_TRIAL=copy`). A quiet 32-core VM, three runs:

| | `sendfile` | `send` |
|---|---|---|
| Get of 1 MiB, p50 µs | 841, 759, 854 | 1,085, 1,069, 952 |
| Restore of 32 MiB, p50 µs | 3,203, 3,219, 3,104 | 4,964, 4,866, 4,276 |
| The owners' CPU for it, ms | 23, 22, 23 | 41, 43, 37 |
| `chat`, GB per core-second | 0.75, 0.79, 0.75 | 0.46, 0.61, 0.40 |

`MSG_ZEROCOPY` was not built: it needs a second queue of completions, and on loopback it copies.

**The choice.** `sendfile`, and `send` where the pool's file refuses it. Closing the link cannot end
the source's lease, and the checksum alone would let one recycled slot in four billion through. So
both ends keep a clock. A receiver believes only bytes that it had within 10 s of asking, and a second
more for each 4 MB. The source keeps them as they are until the receiver says Done, or hangs up, or
that time has surely passed.

**Encryption** gives that saving up, and adds its own work. With `--encrypt-data`, p50 in µs, in
separate runs on the same VM:

| | Authenticated only | Encrypted |
|---|---|---|
| 256 KiB | 535, 649, 596 | 907, 973, 1,217 |
| 1 MiB | 887, 952, 924 | 1,774, 1,913, 2,220 |
| 8 MiB | 1,659, 1,602, 1,602 | 5,194, 4,440, 5,063 |
| The owners' CPU for 32 MiB, ms | 20, 22, 19 | 76, 84, 85 |

## Chained or parallel replication

With R = 2 there is nothing to choose. With R = 3, either both replicas pull from the writer, or the
second pulls from the first (`POOLKV_TRIAL=chain`). Saves in `chat`, in ms:

| | p50 | p99 |
|---|---|---|
| Parallel | 4.1, 4.0, 4.8 | 16.2, 14.6, 18.2 |
| Chained | 4.4, 4.5, 4.9 | 13.8, 15.5, 16.0 |

That is a draw on one machine, and it was not measured where the writer's link is the limit. Parallel
stays: every host writes, so a chain would only move the bytes to another uplink, and one slow
replica would hold up the next.
