# Cheaper frames

**The problem.** At 600 hosts the masters read 75,000 frames a second and write 70,000. That takes their link threads 4.3 to 4.8 cores, or 60 µs for a frame and its answer.
An idle fleet has 15,000 of each, and takes 1.9 cores. A bare program had taken 8 µs, so this looked like the largest gap to the roofline.

**It is not, and nothing here made frames cheaper.** All figures are single runs of `poolkv-bench control` with five masters and 10 shards, on 32 virtual cores.

## The roofline was wrong

The bare program had read 300 frames for each wake-up. Ours come one by one. So we ran it again at fixed rates, with one thread, 150 links, 250 bytes each way and no cipher.

| Frames a second, for one thread | µs for a frame and its answer |
|---|---|
| 750, as in an idle fleet | 44 |
| 3,000; the full rate is 3,700 | 45 |
| 12,000 | 38 |
| 50,000 | 14 |

A frame's price is that of waking a halted virtual core, and of waking the peer's. On loopback the sender also pays for the receiver's TCP. So the floor is about 3.2 of the 4.5 cores
at the full rate, and 0.65 of the link threads' 1.25 when idle. Bare metal was not measured.

## Where the link threads' time goes

| Share | At the full rate | Idle |
|---|---|---|
| The kernel | 56% | 56% |
| OpenSSL | 18% | 18% |
| The C library: allocation, copies, locks, and OpenSSL's lookups by name | 10% | 9% |
| Our code | 16% | 17% |

No function of ours has 2%. The largest are `EventLoop::run_handlers` and `Links::find`, which miss the cache.

## Options

| Option | Gain, in cores | Verdict |
|---|---|---|
| A crowded thread lets frames gather for 1 ms, unless another thread wakes it | Link threads 4.61 to 4.24, and half the wake-ups. All threads 12.33 to 12.36. | No gain in the sum, and each hop would wait. |
| Two link threads for 600 owners, and not four | 10.80 to 10.24; 12.8 to 11.9 on a busy host; idle 1.93 to 1.76 | Not taken. Without mirrors, as during an upgrade, each master's link threads need 1.5 cores, and two would be nearly full. `--link-threads=2` does it. |
| One link thread | 9.83; idle 1.70 | Its one writer is full at 300,000 puts a second. |
| Link threads hand over once a round, and rounds are 12 ms apart | None: 13.2, against 12.7 to 13.5 | |
| `glibc.malloc.tcache_count=1024` | None: 13.5 | |
| Seal control links, as [data links](sealing.md) are | At most OpenSSL's 1 core, and as much on all owners together | Not built. It is the next thing to try. It changes what protects every message to a master, so it needs a review of its own. |
| Fewer frames | | An owner has 18 saves a second for each master. To join two, one would wait for 50 ms. |

At 2,000 hosts, renewals alone are 50,000 frames a second, and link threads take 8.2 of the masters' 15.6 cores. There, only fewer renewals or fewer masters for each owner would help much.
