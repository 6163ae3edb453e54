# Bug K31: a flood evicted values within their quota

**Found by** the simulator. It is what remained of [bug 320](320-late-news-of-a-flood.md).

**How it showed.** A namespace with a quota of 4 MiB kept slots open in a pool of 32. Its next reservations evicted a tenant that was within its quota.

**The cause.** An undecided put belonged to no namespace, and cannot be evicted. Protected values were spared for its sake for only 2 s, since slots that nobody commits
must not stop a host. After that they went, even for the flood itself.

**The fix.** A put names its namespace from the moment it takes room, on its holders too (a hint in format 12). While over an eighth of a pool is undecided and will go
before the next victim, that victim stays, however long it takes. Only a fetch, a repair or a put that ranks no lower may evict it, after 2 s, and no more than it needs.
Those also stand ahead of the flood in the line for room.

**The tests.** `test_a_floods_open_slots_evict_nothing_of_others`, and those with `UndecidedPuts` in their names in quotas_test.cc.

**The cost.** Such a flood is refused where it used to evict. A namespace over its quota waits behind the others for room.

**The second fix.** [Bug 692](692-open-slots-stop-evictions.md) took values without a quota out of this rule, so a flood's open slots could evict them all. They now stay once a third of the pool is undecided
and beyond its quota. Only the flood waits: others evict what they need at once. No smaller share is possible, since a client may open that many slots before it commits one, and their room must come from somebody.

**Still open** (`test_a_few_open_slots_evict_nothing_within_a_quota`). Up to an eighth of a pool may be undecided before this rule holds, or a pool that is full of protected values would refuse all others. Until
`poolkv upgrade finish`, other holders do not learn the namespace, and treat the put as a repair.
