# Bug 803: a clean stop voided an order to be fresh

**Found by** a check of the fix of [bug 771](771-an-old-order-to-be-fresh.md), which caused it.

**How it showed.** `SOCKET.fresh` was made, and the owner then stopped and started. It kept its values.

**Cause.** A clean stop changes the folder, so the order was taken for an old one.

**Fix.** The stop leaves a dead socket and touches the order, which 0.2's does not.

**Test.** `test_the_next_start_is_fresh`.
