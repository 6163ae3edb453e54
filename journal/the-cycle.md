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
models, lint and the sanitizers' builds, runs at idle priority on all of them.

**What it costs.** A batch hides a missing `#include`. One reached main that way, and broke only `make work`.
