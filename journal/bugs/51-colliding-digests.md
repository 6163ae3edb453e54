# Bug 51: a worker froze its owner with digests that collide

**Found by** the review of 3b8f549's security.

**How it showed.** A worker sent a megabyte of reads whose digests differed only in their high halves. The owner lost its leases.

**Cause.** Workers send digests and not keys, and every table went by the low half alone.

**Fix.** The hash tables hash both halves, with the process's own seed. Two tables cannot have a secret seed, so they are bounded instead.
A chain of the shared index takes 64 entries, and the readers of any more ask the owner. A page of a shard's records takes 1,024,
eight times what a full one has, and a put of a new key beyond that is refused.

**Tests.** `test_digests_that_collide_cost_an_owner_no_more_than_others`, in `tests/cluster/security/test_hostile_workers.py`, and the two unit
tests `DigestsThatAreChosenToCollide...`.

**Cost.** A worker that fills a page keeps other new keys out of it, until its values end. It could delete those keys anyway.
