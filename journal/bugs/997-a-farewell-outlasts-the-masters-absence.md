# Bug 997: an owner that is cut off counts on a farewell, though the masters run again

**How it shows.** An owner without a sound disk hears a master's farewell. It is cut off within 4 s, or stays cut off while the masters come back. If it is then told to stop, it goes on a receipt or a holder's word, as in bugs [980](980-a-cut-off-owner-goes-on-a-lost-disk.md) and [995](995-a-cut-off-owner-goes-on-a-released-holder.md). One lost disk or machine then loses the value, unless the owner's keeper outlasts the stop. 0.3 stayed, since other owners had masters.

**The cause.** A farewell tells of the past, and only a new lease ends it.

**The fix.** It was the third loss of one mechanism, so the mechanism went: [nothing counts without a lease](../stops.md#receipts-removed). That brings [bug 684](684-a-bad-disk-keeps-its-host-on.md) back, which is a stall.

**The test.** `test_nor_does_it_if_the_masters_have_come_back_unheard`.
