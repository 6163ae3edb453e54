# When a view is verified

**The problem.** A view hands bytes over without reading them. So memory that failed gave wrong answers until the scrub came by, which can take half an hour ([bug 27](bugs/27-stray-writes.md)).
But a local hit may take 20 µs, and just to load a block of 2 MiB takes eight times that.

## Options

| | Why not |
|---|---|
| Verify nothing, as 0.1 did | A known wrong answer on any host whose memory does not correct errors. |
| Verify only small values, or a sample | The same, for the values that matter. |
| Verify everything | It takes the local hit from hosts whose hardware checks every load anyway. |
| **Verify, unless the owner knows that its memory corrects errors** | Chosen. |

The owner says so in the annex, a page that workers map. Zero means no trust, so the views of an owner of 0.1 are verified too.
A copy that the owner has fetched for this very call was checked as it arrived. A stream's early blocks are verified all the same, since the news of an arrival is only a hint.
A worker that finds a copy bad reports it, and asks again until the owner has dropped it and fetched another. That needs no new message.

`auto` adds up the modules that EDAC shows, since a driver may cover only some of the memory. The modes `EC` and `PARITY` only detect errors, and do not count.

## The cost

`poolkv-bench local --workers 3 --seconds 0.5 --pool 512MiB` on four cores, with uneven keys, in µs. Each range is of three runs. **The machine was busy**, with a load of 60 on 32 cores.

| Block | With trust, p50 | p99 | Without, p50 | p99 |
|---|---|---|---|---|
| 4 KiB | 0.2 | 0.8–0.9 | 0.3 | 1.3–1.7 |
| 256 KiB | 0.4–0.5 | 1.6–1.7 | 9.8–11.8 | 40–80 |
| 1 MiB | 0.6–0.8 | 2.1–2.2 | 37–58 | 197–380 |
| 8 MiB | 1.5–1.9 | 4.0–5.4 | 341–575 | 2,154–2,728 |

So for blocks the aim of 20 µs needs the trust. Batches and streams share the work with the client's copying threads, and that gain was not measured apart.

## Memory that the hardware reports as bad

| What happens | What poolkv does |
|---|---|
| EDAC counts an uncorrected error | The owner looks ten times a second, and withdraws the trust, even under `yes`. `auto` does not begin with a count above zero. |
| A copy fails its checksum | The trust ends too: it was wrong. |
| The kernel poisons a page of the pool | The owner has asked to hear of that at once (`PR_MCE_KILL_EARLY`). At the SIGBUS it withdraws the trust, and exits with 1. Its successor gets other pages. |
| A worker reads that page first | It gets SIGBUS and no bytes, as for its own memory. The client installs no handler in its caller's process. |
| `sendfile` gives EIO, or `recvmsg` EFAULT | The owner reads those pages itself, which raises SIGBUS if they are poisoned. Otherwise every transfer there would fail in silence. |
| A kernel before 5.17 drops the page, which then reads as zeros | `auto` trusts no such kernel. Under `yes`, the SIGBUS ends the trust, and so does a fall in the memfd's count of blocks. A view can come between. |

**Why the owner does not mend the page.** It could punch a hole there, and lose one copy instead of its pool. But workers that have mapped the page may keep a poisoned entry for it, and would die
at the next value that is put there. We had no way to try that. To lose one owner is a failure that the fleet is built for.

**What has been tested** is in `test_failing_memory.py`: a mock of EDAC's folder, a punched hole, a SIGBUS from `kill`, and an EIO from seccomp. **No test has had real ECC memory, or a page that was really poisoned.**
What the table says of the kernel is from our knowledge of it, and not from a run.

## What no check can do

Take two runs that are the same up to a call's last reading of some bytes. In the second, a bit flips just after that. The call has seen the same in both, and must succeed in the first. So it succeeds in the second, and its caller
reads a wrong byte. That holds for a view, for the buffer that a call has copied to, and for the copy on which a save or a stopping owner has counted. Only memory that checks each load closes the gap.
