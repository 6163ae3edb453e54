# Bug 664: killed workers of 0.1 and 0.2 kept their copied slots for 30 s

**Found by** a check of the fix of [K10](K10-a-dead-workers-device.md#older-clients).

**How it showed.** Four killed workers with plain slots left no room, and puts were refused.

**Cause.** The owner quarantined every room of a client that does not say how it writes.

**Fix.** It now spares what it knows to be copied: all rooms of 0.1, and those that it has itself given to a `save`.

**Open** for the other rooms of 0.2, whose requests are the same in place or not. To free them would bring back wrong bytes, which is worse.

| Considered | |
|---|---|
| Look at the worker's mappings | They are gone when its death is seen, and a put maps its rooms writable too. |
| Ask whether the pages are pinned | Linux tells no process. |
| Punch the rooms out and back them anew, so that a device keeps only the old pages | A pinned huge page [is only zeroed](27-stray-writes.md#a-late-dma). And a living worker that has those pages registered for reading would get old bytes from then on. |

**Test.** `test_a_dead_workers_copied_slot_is_free_as_soon_as_its_views` is expected to fail with 0.2. None kills a worker during a `save`.

**Closed in 0.4,** which [refuses programs before 0.3](../old-programs.md). `test_older_clients.py` and `test_stored_data.py` show that.
