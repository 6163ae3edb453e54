# Bug 403: a restart left its pool to a keeper that the masters had never heard of

**Found by** a check of the operator's tools.

**How it showed.** While the masters were down, keepers were started beside running owners, which were then restarted with SIGUSR2. Their successors
dropped the kept pools, and 300 of 300 pins were lost.

**The cause.** A successor is an heir only if the root has committed its pool's id. The metric and the shutdown each asked that in their own way, and the
restart did not ask at all: it went on after 1.5 s, with or without a commit.

**The fix.** All three ask `Fleet::is_pool_known`. A restart serves on until that is so, and logs why.

**The test** is `test_a_restart_waits_until_the_masters_have_heard_of_the_keeper`.

**The cost.** Without a root, the first restart beside a new keeper waits. Any other goes ahead, as before.

**Not chosen.** Registering every pool's id, kept or not. An owner that gets its first disk, and cannot open it, would then pass for an heir.
