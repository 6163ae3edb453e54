# Bug 996: an owner without a sound disk stays if the masters went without a farewell

**How it shows.** The masters crash, or stop before the upgrade to format 13 is finished. An owner whose disk is bad or absent then stays until they are back, though a holder with a sound disk has each value. Nothing is lost. 0.3 went, once every other owner had answered that it had no masters either.

**The cause.** Without a farewell, the owner sees the same as when it is cut off. To go then lost values in bugs [980](980-a-cut-off-owner-goes-on-a-lost-disk.md) and [995](995-a-cut-off-owner-goes-on-a-released-holder.md).

**Merged** into [bug 684](684-a-bad-disk-keeps-its-host-on.md) when [the farewell was removed](../stops.md#receipts-removed).

**The test.** `test_an_owner_with_a_bad_disk_stops_after_the_masters_have_crashed`.
