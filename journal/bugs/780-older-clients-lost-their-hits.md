# Bug 780: older clients lost their local hits

**Found by** a check of the first fix of [bug 27](27-stray-writes.md#clients-that-cannot-verify), which caused it. Bugs 781 to 783 have the same cause.

**How it showed.** For a client of 0.2, `contains_locally` was always false (780). A second view of a value was over budget (781), a stream gave no block before the last had come (782),
and readers waited for each other's checks (783).

**Cause.** So that it could verify for them, an owner hid from all older clients what a new one would verify. They rely on the index for more than speed.

**Fix.** It hides only while a client of 0.1 is attached and none of 0.2, and verifies only for 0.1. For 0.2 this gives up a part of [K16](K16-values-that-share-a-checksum.md#older-clients) again.

A client of 0.1 asks for its second view, so its owner charges it nothing for a copy that it already leases.

**Open** for the streams of 0.1, as bug 781. They take each early block as a hit, and hits cannot be verified. To undo the hiding would give any changed bytes again, which is worse than the wait.

**Tests.** `test_older_clients_hits.py`, whose `test_a_stream_of_0_1_gives_a_local_block_at_once` is expected to fail.

**Bug 781 is closed in 0.4,** which [refuses programs before 0.3](../old-programs.md).
