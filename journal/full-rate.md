# The masters at the full rate

## On separate machines

**The question.** On one machine the masters share their cores' caches and a loopback, and an earlier trial with one leader looked well there and collapsed on separate machines.
With lanes, do five masters of 8 cores carry 600 owners' full rate for five minutes, with nothing refused and no lease lost? And should all five lead, or one?
That takes 25 machines: five for the masters, and twenty of 3 cores for 30 owners each.
