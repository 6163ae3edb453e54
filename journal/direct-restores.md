# Direct restores

**The problem.** A remote `restore_into` took room in a full pool, waited for evictions, received there, and copied out again.
On the agent trace its p99 was 68 to 80 ms, where memcached's was 32 to 35 ([the baseline](honest-benchmarks.md)).

**The limit.** The bytes need one copy by the kernel, from the holder's pool to the caller's buffer, and a checksum from the cache.
On the quiet 32-core VM a bare copy of 256 KiB takes about 0.1 ms, and 32 MiB on four streams 2.4.

## Who receives

| Option | Why not, or why |
|---|---|
| Workers dial holders themselves | 24 workers on 600 hosts make 8.6 million links, and each worker would need the owners' key. Not built. |
| The owner writes to the worker with `process_vm_writev` | It needs the right to trace the worker, and is a second copy. Not built. |
| Workers keep the sockets that they have been lent | It saves microseconds, and leaves hundreds of descriptors in other people's processes. Not built. |
| **The owner lends its links for one read** (`026faa97`) | The owner still chooses and asks, and a worker can only listen. |

The links are those of the pool's own pulls, so they are warm, and no new kind is needed. What is handed over is the position in the
stream of replies, and one class reads it on both sides. So a worker that gives up in the midst of a block gives the link back
as it is, and the owner drops the rest. Otherwise each false alarm would have cost a TLS handshake.

Lending is at once or not at all. A queue for links would have added a state to every read. With two spare links for a busy holder,
at most 0.1% of the values found none in any replay.

A holder takes a closed link to mean that nobody believes its bytes any more. A stopped worker may still have some in its socket, and on
loopback those are the holder's own pages. So a loan has an end on the host's clock, the worker checks that after each piece, and
the owner closes nothing before it.

Only hinted asks need the holder's grant. One rule for all would have been simpler, but after a failover a holder has no grants until
its audit has come by, which may take most of a minute, and all those reads would have gone through the pool.

## What it gains

One run each of a build of `fc5a9c4b` with the switches below, on the quiet VM, with under 0.2 core-seconds stolen. It also has [the one-pass copy](one-pass.md),
but not the new saves. The baseline is from an earlier hour. [The main job](main-job.md) has alternating runs of everything together.

| Restore p99, ms | Baseline | Direct | memcached, same run | Local hits | GB per core-second, before and after |
|---|---|---|---|---|---|
| `chat` | 12.3, 14.1, 11.4 | 9.0 | 18.0 | 54% | 0.63, 0.77 |
| `agents-fast` | 67.9, 80.5, 157 | 21.0 | 29.3 | 25% | 0.30, 0.45 |
| `conversations-fast` | 8.2, 9.6, 10.2 | 5.4 | 7.5 | 43% | 0.082, 0.098 |

Four minutes later the same build gave 13.2, 26.3 and 6.4, as the VM's host had become busier.

## Tried, and not kept

Each was a constant of that build, and had one run. The p99 in ms:

| | `chat` | `agents-fast` | `conversations-fast` |
|---|---|---|---|
| As it is | 9.0 | 21.0 | 5.4 |
| The holder's threads preempt as they wake | 9.7 | 19.7 | 5.5 |
| 8 ms for the first byte, in place of 2 | 8.6 | 18.5 | 5.7 |
| Both, and short slices for the client's threads | 8.4 | 20.1 | 5.4 |
| Half as many links | 8.8 | 22.9 | 6.1 |

None is beyond the drift between runs. Half as many links gave 9% more bytes for a core on two of the three, and made the p99 of the
transfer itself 8 to 37% longer. In a later round, 1.7 times as many gained nothing. We had expected false alarms to make the tail, since on a
machine that was compiling, a tenth of the values were asked for twice. On the quiet one it is 1 to 2%.

## Which blocks are hot

At first every block that this host had read in the last 100 ms came through the pool. On the agent trace those were 7% of the
values, in whole chains, and they brought no local hits. Now a read brings only its first eight hot blocks, unless another read
is receiving them at that moment (`21aadddb`). That made it 0.6% there, and 17% in place of 22% on `chat`, with the same shares of local hits.
These are counts from a busy machine. Its gain in time was not measured by itself, nor that of starting the client's threads early.

Between hosts, the holder decides: it sends a value directly to one host at a time. The leader could have counted readers, but hinted
reads never meet it, so the holder needed a limit anyway.

## What it costs

- Direct reads are outside [the ration](small-behind-large.md) that keeps small reads ahead on a full link that ignores priorities.
  Refusing loans while that is in force would send every large restore through the pool for a minute, after four late small reads.
  Not measured.
- A read whose holder is silent asks again only once its other links have ended.
- In a stampede of 16 hosts with three workers each, the tree forms, but the busiest sender sent up to 58 MiB, against 32 through the pool alone.
  The direct readers are no relays.
- A loan of 1,024 tiny values on one link often takes its holder over 2 ms to begin, so those are asked for twice.
- Encrypted links gain nothing.
