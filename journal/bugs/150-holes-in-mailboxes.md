# Bug 150: a worker can block its owner by punching holes in its own files

**Found by** a check of the fix of [bug 149](149-two-replies-in-one-mailbox.md). It is older than that fix.

**Partly fixed.** It takes a worker that sets out to do it. No value was lost or wrong.

**How it shows.** A worker maps its mailboxes many thousand times, has many threads punch holes in that file, and hangs up. Its owner stands still and loses its leases until that worker is killed.

**The cause.** A punch visits every mapping under the file's lock. The owner [frees a removed worker's pages](53-mailboxes.md) on its own loop, and waits for that lock. It also waits, for a second or two, if it touches a page of such a file during a punch.

**Fixed for a worker that has left.** Its pages are freed and unmapped on a thread of their own (`owner/ipc/reaper`), and stay charged until that ends. An owner that is short
of memory for workers waits up to 0.1 s for it.

**Open for one that stays.** The owner waits whenever it touches a file during a punch, and a worker can make one punch last by giving up its core. `F_SEAL_FUTURE_WRITE` forbids
holes, but also the worker's own mapping, which the frozen handshake makes unannounced. It would forbid the owner's freeing too, which is bug 53.

Nor would other threads cure it. Before the core frees any room it must read every worker's lease table, after it has unpublished the copy, so frees would wait all the same. And
a worker can punch the pool's own segments, which cannot be sealed, since each put maps them writable anew. Any cure needs a new layout, and so the end of older clients.

**The test.** `test_a_worker_that_punches_holes_does_not_block_its_owner`. Its case `leases` is expected to fail.
