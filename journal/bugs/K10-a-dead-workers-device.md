# Bug K10: a dead worker's device wrote into another value

**Found by** a reading of the documents, and shown by a check of the clients.

**How it showed.** A worker gave an `in_place` slot's pages to a device and was killed. The late write became part of another worker's value, under a valid checksum.

**Cause.** The owner freed the room as soon as the process had died. It did not know which slots were in place.

**Fix.** Such a slot holds a write lease: a bit in its word of the lease table. At a death the owner ends every other lease, and keeps the table for 30 s, which is
when Linux aborts a drive's command. The keeper holds the table too, so an heir begins that quarantine again. A flag in `Reserve` would not have outlasted a restart or the client's close.

**Test.** `test_a_dead_workers_device_writes_into_no_other_value`, `PoolTest.OnlyAWriteLeaseOutlastsItsWorker`.

**Cost.** Those rooms, and the worker's place among the owner's clients, stay taken for 30 s.

A living caller must still end its devices' writes before it commits or aborts.

## Older clients

A client of 0.2 writes in place and takes no write lease. So a newer one promises in its lease table that it does. For a dead worker without that promise, the owner
takes write leases on all of its reservations, and an heir on those that the table of copies shows. From there the quarantine is the same. The test runs with both
clients, and with a restart before and after the death.

The price is [bug 664](664-older-workers-keep-their-rooms.md).
