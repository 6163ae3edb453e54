# Bug 771: an upgrade obeyed an old order to be fresh

**Found by** a check of [the witness records' fixes](18-old-backups.md#the-records-own-gaps), which caused it.

**How it showed.** An upgrade emptied a pool and a disk.

**Cause.** Release 0.2 had left a `SOCKET.fresh` in place.

**Fix.** The file counts only if it is later than the last run's socket, or else than the folder's last change. That caused [bug 803](803-a-stop-voids-an-order.md).

**Test.** `test_an_order_that_release_0_2_has_ignored_is_void`.
