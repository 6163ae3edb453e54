# Bug 19: the tool refused the `recover` that the masters asked for

**Found by** the review of 3b8f549's masters.

**How it showed.** The masters waited for a predecessor's disk, and the tool refused since the successor answered to that name.
Or they waited for a master that the root had forgotten, and advised a name that the tool did not take.

**The cause.** The tool went by the root's names, and the masters by the voters in their logs.

**The fix.** A name stands for each disk of that name that does not answer, and the tool takes it if any log has such a voter.
A voter whose name is not known is called `disk:` and its id, which the tool takes too. A successor is never given up by mistake, since the
masters must [hear all whom the tool heard](17-advice-from-stale-masters.md). And `remove-master` no longer returns
[before the disks know](14-removed-voter-counts.md), so a power loss just after it needs no order at all.

Simulator seed 20000 then found another such refusal. A removed master had been added again on its old disk. A log advised giving up the place that
its list still kept for that name, and the tool said that the master answers. The tool now takes any name for which some master's own list has a silent disk.

A log can still advise too few names, since its master may not know of one that another has just added (seed 40535). The tool's refusal then says
which to add, and the status has them all. The simulator's operator now heeds that refusal for a disk that another has displaced, as it did for the rest.

**Tests.** The last two in `tests/cluster/recovery/test_giving_masters_up.py`, and `OrdersTest`.

**The cost.** None.
