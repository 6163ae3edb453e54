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
