# Bug 33: concurrent reads held and waited for each other's room

**Found by** the review of 3b8f549's clients and owners.

**How it showed.** 24 workers each copied a fifth of the pool at once. The host fetched nothing for 2 s, and then many keys failed
with "the pool is full", though nobody kept a view.

**Cause.** Each read kept the blocks that it had while it waited for room for the rest.

**Fix.** Once an allocation has waited 40 ms, each read that holds room stops waiting for anything but its transfers. It answers
the rest with the new status `kNextRound`, and the client copies, releases and asks again. A fetch that no read wants any more leaves
the line. A fetch's patience starts anew whenever one ahead of it is served, so a long line that moves fails nobody.

**Test.** `test_concurrent_reads_do_not_wait_for_each_others_room`.

**Cost.** Keys that are put off are looked up again. A get in a pool that is full of leases is refused after 2 s, and not 100 ms, if
another fetch got room in the last 2 s. The shared memory's layout is version 9.
