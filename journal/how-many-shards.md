# How many shards a new fleet gets

**The question.** A new fleet gets 48 shards, for good. Ten were cheaper on one machine, but give each pair of mirrors five
times the table and the questions. One leader once [looked well there and collapsed](full-rate.md#on-separate-machines)
on separate machines. With runs, do 10 or 20 shards carry 600 hosts' rate, twice that, and a failover better than 48?
That takes five machines for the masters, 24 for mirrors, and 20 for 30 synthetic owners each.

**It stays at 48.** Ten save a twelfth of the masters' cores, and nothing else differs by more than the runs do.

`bench/control_apart.py` ran a trial merge of runs and the packed table: 8 million keys, all lookups, masters of 8 cores,
and mirrors of 2. Each fleet had 10 s at the full rate, at twice that, and at the full rate again. Then one master was
killed. Each count had two fleets, in turn. No answer was wrong, and no lookup was refused. Waits are in ms, on the median machine.

| Shards | 48 | 20 | 10 |
|---|---|---|---|
| **At the full rate:** the masters' cores | 13.4, 13.6; 13.7, 13.7 | 12.9, 13.2; 13.0, 12.6 | 12.5, 12.3; 12.4, 12.6 |
| Cores stolen from them | 7.6, 6.2; 5.1, 4.6 | 3.5, 3.3; 6.4, 6.8 | 6.1, 6.2; 5.6, 4.9 |
| Puts refused, % | 15, 24; 7, 13 | 4, 1; 10, 9 | 11, 18; 19, 0.4 |
| A put's p50 | 101, 65; 52, 47 | 43, 39; 39, 38 | 39, 33; 37, 44 |
| A lookup's p99 | 104, 49; 46, 43 | 43, 43; 54, 98 | 53, 101; 107, 45 |
| A bare round trip's p99 | 119, 52; 41, 30 | 26, 30; 62, 164 | 65, 128; 148, 55 |
| **At twice the rate:** thousands of puts saved a second | 325; 339 | 372; 398 | 342; 357 |
| Restores that asked no master, % | 55; 64 | 42; 53 | 42; 44 |
| Leases lost | 507; 0 | 0; 0 | 0; 0 |
| **After the kill:** seconds without a save on a shard | 2.8; 1.2 | 0.6; 0.8 | 3.8; 0.6 |
| Thousands of puts refused | 736; 129 | 12; 297 | 652; 131 |

Twenty look best, with quicker puts and a seventh more of them in an overload. But one of their fleets had the least stolen
time, and two fleets cannot tell such a gain from that. Against it stands the choice being for good: a mirror's table is
a shard's keys at 72 bytes each. With ten shards, 250 million keys need 1.8 GB, which is over the allowance of a 64 GiB
pool. More shards also do nothing for [the one that a common prompt fills](where-the-time-goes.md#pushing-it), and nor do fewer.

**No count met the aim of refusing nothing on these machines.** Every refused put was shed by its leader, while no master
used more than 3.1 of its 8 cores. Their hypervisors took 8 to 19% of their time, and their tunnels carried all their packets through one thread.
