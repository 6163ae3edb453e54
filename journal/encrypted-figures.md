# Taking the main figures on encrypted links

**The problem.** An owner encrypts only values that leave its machine. So `poolkv up`, the cluster tests, most fault
scenarios and every published figure ran on plain links, which no fleet has by default. At b807402b a restore's p99 on `chat`
was 6.6 ms in the clear and 22.2 ms encrypted, against memcached's 17.8.

## Where the default lives

| Option | |
|---|---|
| Owners encrypt on loopback too | It needs no flag, but slows containers on one host for nothing, and leaves fleets of 0.3 in the tests plain. |
| **`poolkv up` gives its owners `--encrypt-data`** | The benchmark starts its fleets with the same code. The harness gives the flag too, so that earlier releases get it. |

Of the tests that ran after the change, those that needed a direct read went back to encrypted links once those could be lent.
Three are about plain links, and ask for them. Two took `--credentials` out of an owner's command line, and one of those
would have passed by the wrong error. Fleets that a test starts by hand have no credentials, and stay plain.

## memcached with TLS

Its workers use an owner's own TLS stream: AES-128-GCM, reading ahead by 64 KiB, from and into the caller's buffers. The text
between two values shares a record. `ssl_wbuf_size` of 16, 64, 256 and 1,024 KiB gave 0.22 to 0.27 GB a core-second on four
busy cores, in no order: two runs of the default differed as much. OpenSSL writes each record by itself either way. So the
default stays. Kernel TLS was not tried, since it needs a module.

## Few local hits

`chat` cannot have under a tenth: a fifth of its blocks are six system prompts, which every host soon caches. The agents'
trace goes to random hosts, and has 24% local hits on 8 and 6.5% on 32. `agents-wide` has the same requests, rate and number of
workers, and twice the memory in all.

## One round, at 529e4807

On 32 cores, with under one core stolen during each replay. That was before [the spool](sealing.md).

| Restore p99 in ms, GB a core-second | Sealed | Plain | memcached | With TLS |
|---|---|---|---|---|
| `chat` | 10.7, 0.558 | 6.8, 0.743 | 17.2, 0.889 | 68, 0.298 |
| `agents-fast` | 22.5, 0.328 | 14.6, 0.456 | 34.5, 0.548 | 94, 0.210 |
| `conversations-fast` | 7.8, 0.073 | 5.2, 0.092 | 7.2, 0.153 | 19.5, 0.054 |
| `agents-wide` | 28.1, 0.434 | 14.1, 0.614 | 29.6, 0.782 | 89, 0.329 |

**Sealed links gain least where few hits are local.** On 32 hosts their p99 is 0.95 of memcached's and twice that of plain
links, against 0.65 and 1.5 times on 8. That case is the one to judge by.

The conversations' aim for hits was 1.15 of an ideal LRU's, and is now 0.97 like the others'. They got 1.15.

## The bare sealed copy

It seals chunks of 256 KiB with the links' own functions, and has no headers, lookup or checksum. It opens each straight into its
place. Opening in a buffer and then copying past the cache was mostly slower on four busy cores: 3.7 ms for 8 MiB on one
stream, against 2.5 to 3.0.

A cold 256 KiB took 3.8 times that copy, and 32 MiB 1.8 times. **A prefix of 9 GB came at 1.21 of the bare rate, so the yardstick
was no limit.** It had at most 16 streams, where a restore takes 24, and waited for the slowest after every 512 MiB. It now has
up to 32, and pieces of 1 GiB. That figure was taken before this change.
