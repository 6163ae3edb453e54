# Bug 684: a host with a bad disk did not power off without masters

**Found by** a tester of the fix of [bug 624](624-the-last-host-stays-on.md).

**The cause.** Only the root said that another holder had closed its disk, and only a leader that a record was current.

**The first fix.** An owner now tells the other holders itself that it has closed its disk. Once the time for moves is over, and
[no owner has masters](706-hosts-in-turn-stall-at-the-third.md), an old record will do, if a holder on it has itself
said that it has read that very value.

That holder may have been dismissed without either's knowing. But then another has taken its place, and each such owner
has answered, or has seen to its copies in its own stop. That leaves one that has died. So the record must have been
current at some time since the last death that this owner has heard of.

**Not chosen.** To require a grant of the latest epoch: the last masters hand their shards over as they go, which ends every epoch.

That owner still stayed if a host died unheard as the quorum went or later, or if it restarted without masters itself.

**The fix** replaces all that with [receipts](../stops.md), which lie in the kept pool and need no word of other owners. Of the masters they need only [a farewell](980-a-cut-off-owner-goes-on-a-lost-disk.md), so the owner still stays if the quorum ends by a crash.

**The tests.** `test_a_host_with_a_bad_disk_powers_off`, `Receipts.*`, and `test_poweroff_without_masters.py`.

**The cost.** Without masters, such a stop takes ten seconds at least. An heir whose own disk was sound has no receipts, which is [bug 940](940-an-heir-without-masters-stays.md).
