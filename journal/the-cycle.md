# A shorter cycle

**The problem.** `.ci/run` took 33 minutes on 32 cores, and most cores were idle for most of it.

| What we measured | What changed |
|---|---|
| A plain build of everything takes 41 core-minutes. | A fresh build compiles 12 files at a time (`c11bcd1f`). `make work` goes back to single files, with ccache. |
| The cluster tests wait more than they work: all passed with 8 at once on 3 cores, in 635 s. | Five run on two cores. Those that starve their cores run alone afterwards. |
| A fault scenario uses about one core. With three on 3 cores, `hot-prefix` and its neighbour failed. | Each gets two cores, `hot-prefix` runs alone, and the longest begin first. |
| pip took over six minutes to install the engines, and uv 12 s for one of the two sets. | uv installs them. |
| Stages waited for builds that they did not need. | Each begins when its own build has ended (`29472b19`). |

Real clusters lose their leases without cores, so each kind has cores of its own. Whatever only computes, such as the simulator, the
models, lint and the sanitizers' builds, at first ran at idle priority on all of them.

**What it costs.** A batch hides a missing `#include`. One reached main that way, and broke only `make work`.

## Idle priority is not spare time

On a slower machine, twelve cluster tests failed at once. Eight tests that make thousands of puts in a row had reached their 300 s. Our first
guesses were a slow disk, and a put that had become slower with mirrors. But a lone put of 32 KiB was no slower than 0.3's. These are its
means on four cores under Linux 7.3, with one master and two owners:

| Beside it, on the same cores | ms |
|---|---|
| Nothing | 1.9, 3.2 |
| Eight busy loops at idle priority | 21.7 |
| The same, in a session of their own | 31.3 |
| The same, and that session's `autogroup` at nice 19 | 20.7 |

Each daemon has a session of its own, and so a scheduling group. We believe that idle priority counts only within a group, so that a
daemon that wakes waits out the loop's slice, about a dozen times for each put. A lower weight does not shorten that slice.

So nothing that only computes now shares a core with those tests, or with a fault scenario. It all runs first, on all cores. No test's limit changed, and
the longest of those tests takes 100 s with 14 on four cores. `cores_test` has only one thread, so ThreadSanitizer no longer runs it,
which had taken 16 minutes.

The cluster tests also filled their eight cores, 30 at a time, so that masters stood still. They now have 16, and the fault
scenarios the other 16. The engines' tests mostly compute, and have never failed beside idle work, so they run in the first part.
