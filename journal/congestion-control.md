# Links for values do not use BBR

**The problem.** The first bare TCP yardstick had a p99 of 50 to 120 ms for 8 MiB on loopback, and
more streams made it slower. The first guess was page faults in the pools, but huge pages changed
nothing. The machine's default congestion control was BBR, which paces each burst at a rate that it
has learnt from a mostly idle link.

**Measured** on a 32-core VM with light other load, all in one program, in µs at p50 / p99:

| | BBR | cubic | reno |
|---|---|---|---|
| Bare copy, 8 MiB, 1 stream | 4,571 / 22,872 | 2,269 / 3,432 | 1,880 / 2,925 |
| Bare copy, 8 MiB, 8 streams | 1,790 / 115,606 | 739 / 2,335 | 621 / 1,446 |
| Our transport, 8 MiB | 915 / 15,368 | 784 / 1,274 | 719 / 1,085 |
| Our transport, 32 × 1 MiB | 2,286 / 16,351 | 1,823 / 2,623 | 1,880 / 2,810 |
| Its CPU time for those 32 MiB, both ends | 40.6 ms | 20.0 ms | 21.2 ms |

BBR has one merit here. On a full 5 Gbit/s link with one queue, a small get waited 6 to 13 ms at
p50 under BBR and 13 to 22 ms under cubic. Neither is good enough: see
[small-behind-large.md](small-behind-large.md).

**The choice.** cubic, or reno where an unprivileged process may not ask for cubic.
`--congestion-control` takes any other, such as `dctcp`. The yardstick uses the same one, since under
BBR it would be twice as easy to beat. `766f5b8` is the transport with the system's default.

**A mistake.** At first the choice was made after `accept`. Such a socket goes on pacing, with a timer
for each packet, whatever it is switched to. Making it on the listener took `chat` from 0.74 to
0.97 GB per core-second (`5206fb4`).

Socket buffers are left to the kernel's tuning, and fixed sizes were not tried: they switch that
tuning off, and most systems cap them at 208 KiB.
