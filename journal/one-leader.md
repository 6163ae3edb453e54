# One leader for a small fleet

**The problem.** On the conversations at 800 requests a second, 8 owners' three masters took 1.6 cores of 7.6, where memcached's whole run takes 3.9.
A restore's lookup took 0.6 ms at p50, and several at p99.

The trials ran that trace at load 70 with blocks of 16 KiB, on three cores of a busy machine, once each.

| | Cores in all | The masters' | The owners' | Lookup p50 / p99, ms | Save p50 / p99, ms |
|---|---|---|---|---|---|
| 48 shards, three leaders | 2.02 | 0.98 | 0.77 | 1.05 / 7.4 | 21 / 91 |
| 6 shards, three leaders | 1.67 | 0.72 | 0.70 | 0.82 / 5.9 | 15 / 58 |
| 6 shards, one leader | 1.13 | 0.42 | 0.54 | 0.68 / 3.9 | 11 / 40 |
