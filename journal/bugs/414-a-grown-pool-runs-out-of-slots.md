# Bug 414: a pool that had grown refused every put

**How it showed.** A check of the owners grew a kept pool of 4 KiB values from 560 to 1,100 MiB. At 614 MiB every put was refused, for good, and the fleet was healthy.

**The cause.** A pool has a slot for each of its smallest blocks, and those grow with it. The kept blocks were smaller, so the slots ran out before the bytes, and eviction went by bytes alone.

**The fix, and its cost.** `Space` counts blocks too. Near the last slots it drops cached copies, then evicts, and lets allocations wait. The number of slots is part of the workers' frozen handshake, so such a pool cannot use all its bytes until the small blocks have gone.

**Test.** `Space.NorDoTheBlocksOfAPoolThatHasGrown`.
