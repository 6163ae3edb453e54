# The work that was not released

After 3b8f549 came a disk tier, more kinds of model and changes for speed. That work never passed the project's checks, because a test had found
[bug 1](bugs/01-owner-joins-a-stray-fleet.md). Its own commits are lost. **27b9de7** keeps its last tree, and **d3eaf7d** returns to that of 3b8f549.

Its features and its speed work stay out. They came with a collapse that nobody could explain and with possible regressions, and a disk is one more way for an old
value to come back. We went through its changes and its notes for bugs that 3b8f549 has too.

| There | Here |
|---|---|
| A decoder saved a prefiller's pages under its own weights, and gave wrong tokens. | It did so here too. Fixed with [bug 20](bugs/20-failed-load-saved.md). |
| A dialled data link waited for its handshake for ever. | That is [bug 32](bugs/32-handshake-without-a-deadline.md). |
| A restore came up short among pins, which a window cured. | That is [bug 30](bugs/30-second-long-restore.md), cured without one. |
| The test of the alerts raced a master's first lead, and `late-orders` took the tool's crash for a refusal. | Both tests are mended. |
| Renewals passed a queue of reads, and late heartbeats took a second link, so fewer leases were lost. | Not brought over: it rebuilt the masters' front end, and still lost thousands of leases on separate machines. [One cause](bugs/lap-overruns-within-a-frame.md) is fixed here, and the rest belongs to [bug 43](bugs/43-groups-go-round.md). |

**The collapse can happen here.** There, one run of three at load 18 had a restore's median at 1.8 s. The same command gives 0.8 to 1.1 s at 3b8f549 and 0.9 to 3.2 s now,
[in every run](cost-of-fixes.md#the-main-job), on another machine. No answer was wrong. That load is far more than the machine can serve, and we have not
looked at how it recovers.

**The masters' growth in memory did not happen here.** There it was from 13.4 to 17.8 GB at the full rate, and 15.4 GB after 30 s already. In six runs of two minutes,
3b8f549 and 0207d3b both [ended at 13.0 to 13.2 GB](cost-of-fixes.md#the-masters).
