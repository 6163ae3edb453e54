# A large fleet has few leaders

## On separate machines

**The question.** One leader looked well on one machine, and collapsed on separate ones. Now that writes ride with lookups, do two or three leaders of 8 cores carry 600 owners' full rate there
as steadily as five do? That takes five machines for the masters, and twenty of 2 cores for 30 owners each.
