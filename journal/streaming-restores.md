# Streaming restores

**The problem.** Every engine's backend calls `restore_into`, and it took as long as its fetch and its
copy together: 4.5 ms for 32 remote MiB, against 2.0 and 2.2 alone. It [already looked](striping.md#into-the-callers-buffers)
in the index for the next block, every 100 µs. But it copied only in order, and the second block shares a
link with the first, and so comes among the last. There was also no way to get views before the whole
prefix was in, or to get views of more than the budget. The aim was 1.2 times the slower of the two.

## How a block is handed over

Only the last of these was built.

| Option | |
|---|---|
| Several smaller requests | Each pays for its own lookups, and blocks beyond a gap are fetched on a guess. |
| The worker asks for "whatever is next" | A message and a wake-up of the owner for each batch, and a stream's state in the owner. |
| Replies in parts, each with leases | Any of the owner's threads delivers replies, outside its lock. A part that is overtaken by the last, in a mailbox that is used again, would be a wrong block. |
| **A hint that a block is in the index** | Chosen. |

The hint is a bit in the mailbox, and the worker then makes an ordinary local hit. So there is no new way
to get a lease, and nothing new to prove about a key. A worker that is still busy with earlier blocks is
not woken. The price is that a copy without a grant, which a quorum read brings, is not in the index, and
waits for the reply.

The first version had a hole. A reply's leases count against the budget only once the worker has taken
the reply, which every other call does at once. Three streams that nobody read could hold the whole pool.
The client's own thread now takes the reply for a stream whose caller is away.

## The copy

`poolkv-bench remote --only overlap`, on quiet VMs with 32 AMD Zen 3 cores. These are the p50s of three
runs of 16 samples each, in ms. 1806f91 can select each row by a variable.

| | Fetch alone | Copy alone | `restore_into` | Over the slower |
|---|---|---|---|---|
| `memcpy` of 256 KiB at a time, one thread | 3.0–3.2 | 11.8–14.6 | 14.3–16.8 | 1.15–1.21 |
| Non-temporal stores, one thread | 3.0–3.2 | 4.7–5.9 | 6.9–7.8 | 1.31–1.46 |
| **The same, with three helpers** | 2.9–3.1 | 2.1–2.5 | 4.8–5.0 | 1.56–1.65 |
| Seven helpers | 2.9–3.2 | 2.0–2.4 | 4.7–4.9 | 1.55–1.64 |
| Seven, and one for each 512 KiB, not each MiB | 2.9–3.3 | 2.2–2.3 | 4.9–5.1 | 1.55–1.71 |
| Three, and blocks dealt to links in turn | 2.7–2.9 | 2.0–2.3 | 4.6–4.8 | 1.65–1.70 |
| The same, on half as many links | 2.8–3.2 | 2.2–2.7 | 4.6–4.9 | 1.54–1.74 |

The row that comes nearest to the aim is the slowest by far, so we chose by the time and not by the ratio.
**On these machines the aim is missed.** A stream's first block comes after 1.7 to 1.9 ms, of which 0.75 go
to lookups and queueing, and nothing can be copied until then. Over loopback the fetch and the copy also
use the same memory and cores. That eight threads copy no faster than four suggests that memory is the limit.

On a Zen 5 VM that others kept busy, in two runs each, helpers took `restore_into` from 5.3 and 6.9 ms to 3.7
and 4.1, which was 1.24 and 1.27 times the fetch. At p90 they took it from 8.2 and 9.7 to 6.3 and 5.4. So
the fear that a preempted helper would lengthen the tail was not borne out. With that machine overloaded,
649951d took 9.0, 10.0 and 9.7 ms, and f0138e6 took 6.0, 7.3 and 7.1 in turns with it: 1.02 to 1.13 times a
fetch that the load had made slow.

The first row was our own doing, and showed only on Zen 3. We had cut values into chunks for the helpers.
The likely cause is that glibc copies that size with `rep movsb`, which is known to be slow on those cores
when the target lies a few bytes further into its page than the source, as a large `malloc` does. On Zen 5
all ways were within a third of each other.

Dealing blocks to links in turn gains about 5%. It was left out, since a small restore would then wake a
link for each block, and [striping](striping.md) chose to save those cores. Cutting each block into four
pieces, so that the first would come sooner, made it come later: 2.4 to 2.7 ms.

Helpers keep the rules of [the caller's memory](callers-memory.md). Each chunk is copied under the call's
loan, a helper begins none after the deadline, and the call does not return while one is at work.

## Where a read's time goes

Only the worker sees a read from end to end, and only the owner sees its phases. The owner puts its phases
in the reply, and the worker counts them in histograms beside its lease table, which the owner adds up when
it is scraped. A message for that would have been one more wake-up for each read. A call that asks the owner
nothing records nothing.

The p50s of three runs on the Zen 3 VM, in µs, with no wait for room or for a link:

| Read | Queueing | Lookup | Transfer |
|---|---|---|---|
| 256 KiB | 54–76 | 216–269 | 236–260 |
| 1 MiB | 73–85 | 250–300 | 445–555 |
| 8 MiB | 153–162 | 210–248 | 956–1,102 |
| 32 × 1 MiB | 187–199 | 519–563 | 2,171–2,400 |

So a small get spends as long on its lookup as on its bytes, and the lookup alone takes about as long as
the goal for the whole get. Fewer frames for each block cannot close that gap. [Wake-ups](wake-ups.md#one-remote-get)
has the designs that might.
