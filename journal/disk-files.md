# An owner's files

**The problem.** [The disk tier](disk-tier.md) asks for reads and writes of pages, and for an index that outlasts the process. A prefix must come back at 80% of `fio`'s rate.
No lost or torn write may pass one value's bytes off as another's, as happened in 27b9de7. And a drive that hangs must hold up nothing: not the core, not the pool's room, not the owner's start and not its exit.

## Who waits for the drive

| | |
|---|---|
| Threads of the owner, detached at its exit (27b9de7) | Its tests passed, since they hung the calls in a preloaded library, where a signal ends them. In the kernel no signal does. Such a thread keeps the process's files and memory, so the ports stay taken, and neither `wait` nor `execv` returns. |
| Linux AIO | A process waits for its requests as it exits, and opening and allocating still need a thread. |
| `io_uring` | The chart's seccomp profile, the runtime's default, commonly refuses it. |
| **A child process that makes each thread's calls** | Chosen. It costs two more wake-ups for each call, of up to 512 KiB. The owner's threads wait on sockets, so they can simply be joined, and the shared ownership that 27b9de7 needed for its detached ones went. |

Only the last was built here. A test freezes an ext4 under an owner, and then restarts it twice, by SIGUSR2 and by SIGKILL.
The child was first a plain fork. It then had its owner's command line, by which the tool finds its nodes, so it is now the same program run again as `poolkv-disk`.

## The other choices

These were argued, and their alternatives were not built.

| Question | Choice | Not chosen |
|---|---|---|
| Where the bytes land | A buffer for each thread | Straight in the pool. That saves a copy, but a read that hangs would own that room for ever, even in a successor's pool. |
| The hash of a large value | Of its pieces' hashes, so that threads share it | One stream, which would tie 8 MiB to one thread and one request at a time |
| The two headers | Both are written at every sync | In turns. Then a damaged header would leave an older label, which might say that the disk was closed cleanly. |
| Foreign or unreadable files | Left as they are, and reported | Set aside, which needs twice the room, and keeps prompts where nobody looks |
| A row that a start cannot use | Cleared at the first sync | Skipped. It could come back after its value had ended, if the disk grew again or the next read went better. |
| A disk that is out of order | A warning | A problem, as in 27b9de7, where one error held up `poolkv wait` for a minute |
| The default write limit | 256 MiB a second | None. At the target's rate that is 90 TB a day, which wears out a drive in months. |

## Hits

8 owners at R = 2, each with a pool of 32 MiB and a disk of 256, and blocks of 16 KiB: the cases `disk-agents` and so on of `bench/main_job.py`, at d592a491, on a busy machine.
A budget is a share of what the trace saves without a disk. After the warm-up, the owners really wrote 6.4% under the smaller one, and 14% (agents) and 20% under the larger.

| Byte hits in percent, three runs | Agents | Conversations |
|---|---|---|
| An ideal LRU of memory and disk | 94.7 | 38.0 |
| No limit | 94.7, 94.7, 94.7 | 37.9, 37.9, 37.9 |
| 25% | 93.4, 93.4, 93.4 | 27.4, 27.3, 27.6 |
| 8% | 68.4, 67.0, 67.0 | 23.3, 23.1, 23.0 |
| No disk, one earlier run at a higher load | 59.1 | 21.5 |

## Against fio

`disk-prefix`: 8 owners with pools of 512 MiB and disks of 4 GiB share one virtual drive of a quiet machine with 32 EPYC cores. `fio` read it at 2.3 to 3.2 GB/s.
Each figure is four restores of 64 MiB, as a share of that rate. All timings here are of 899a8735 with switches for the trials. No answer was wrong.

| | Blocks | Buffers on the saver's host | On another | Views |
|---|---|---|---|---|
| As first built: 64 loads at a time | 64 KiB | 0.59, 0.50, 0.68 | 0.57, 0.46, 0.63 | 0.43, 0.36, 0.49 |
| | 256 KiB | 0.80, 0.61, 0.69 | 0.75, 0.65, 0.66 | 0.65, 0.55, 0.62 |
| | 1 MiB | 0.84, 0.75, 0.71 | 0.80, 0.76, 0.76 | 0.85, 0.79, 0.71 |
| | 8 MiB | 0.75, 0.76, 0.62 | 0.80, 0.74, 0.65 | 0.81, 0.80, 0.70 |
| 512 loads | 64 KiB | 0.72, 0.63 | 0.68, 0.58 | 0.56, 0.47 |
| | 1 MiB | 0.62, 0.67 | 0.62, 0.64 | 0.60, 0.64 |
| **And buffers in huge pages** (chosen) | 64 KiB | 0.93, **0.71** | 0.90, **0.70** | **0.59, 0.46** |
| | 1 MiB | 0.92, 0.86 | 0.98, 0.96 | 1.10, 0.80 |
| And six readers with calls of 2 MiB | 64 KiB | 0.80, 0.68 | 0.75, 0.59 | 0.55, 0.43 |
| | 1 MiB | 0.98, 1.04 | 1.04, 1.06 | 1.05, 1.00 |

**The three trials have only two runs each, and the chosen one was not timed again as it was committed.** Huge pages gain the most by themselves, a fifth to a half at 1 MiB, probably because a request is then one segment instead of 128.
The switches are in bbfa34f1. The depth gains about a seventh at 64 KiB. It should not matter at 1 MiB, where the window's bytes bind first, so the fall in that row is unexplained. Small blocks still miss the aim.
In a profile at 64 KiB on a busy machine, sleeping and waking led, and the hash and the copy took 3% each. So neighbours are now joined wherever they stand in line. All rows have that, and its own gain was not measured on a quiet machine.

From Python, as first built, restores of 16 MiB came at 1.03, 0.88 and 0.80 GB/s in blocks of 64 KiB, and at 1.75, 1.69 and 1.53 in blocks of 1 MiB.

## Hits from memory

The `in-memory` cases, as first built, in turns without and with disks. The aim is 1.25 times.

| Restores' p99, in ms | Without | With | Ratio |
|---|---|---|---|
| Conversations | 3.5, 3.9, 3.8 | 3.5, 3.9, 3.8 | 1.0, 1.0, 1.0 |
| Agents | 6.5, 8.6, 7.5 | 12.4, 12.8, 15.2 | **1.9, 1.5, 2.0** |

**The agents miss it.** Their case was meant to fit in memory, and does not quite: 2% of the bytes came from disk, which is enough to set a p99. So it does not tell whether hits from memory were slowed.
Their p50 rose by a tenth. Neither case shows hits from memory beside many loads. With disks, each byte restored took 6 to 25% more processor time.

## A reboot

`disk-python` saves three times what the pools hold, stops the 8 owners and their keepers in turn, and starts them again. In each of three runs all 28,160 values were read, and every byte was right.
The stops took 3.1 to 3.2 s together, and the fleet was healthy 0.8 s later. The kernel kept its page cache, which only the index uses.
