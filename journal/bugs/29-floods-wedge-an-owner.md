# Bug 29: a flood of reads or saves wedged an owner

**Found by** the review of 3b8f549's security.

**How it showed.** 24 workers with 32 threads each asked for 1,024 keys at a time. The owner lost every lease and did not get
them back, even once the workers were dead. With `save`, it made 3,074 puts in 20 s, and local hits failed throughout.

**Causes.**

1. Nothing bounded the pending lookups. Each renewal walked them all, and so did each shard's change of epoch. A save asks
   for its keys first, and a profile of the wedged owner had three quarters of its time in those walks.
2. With that cured, saves into a pool of 1 GiB still cost a lease. Once the only other holder was doubtful, each put chose
   it again and appended it to its run's list, which every later put walked: 4,096 squared steps for each run.
3. A round of the event loop read one request from every worker before it came back to the masters' links. With 24 workers
   that took up to 0.26 s of CPU, and it grew with their number.

**Fix.** Reads are taken on only while fewer than 16,384 lookups, waiters and fetches are under way. The others stand in a
line, where workers take turns (`ReadLine`). Lookups are kept by shard, end with their reads, and are bounded in all. A run
names each holder once. The gateway reads 64 KiB of requests in a turn. A long line of allocations, which every poll walked,
now rests between polls.

To refuse every read beyond a bound was not tried, since a call without a timeout should wait for its turn. Keys of a shard
with no leader do not count as under way, or one stopped shard would stop the host.

**Tests.** `test_floods.py` and `backlog_test.cc`. The second and third causes have no test of their own, as they show only in
time.

**Cost.** A read gets `Retry` if 4,096 others stand in line, or if 65,000 keys wait for leaders and its shard has more than its
share of them. Behind a stopped leader that has 8,000 of a host's lookups, other reads wait until its lease lapses.
