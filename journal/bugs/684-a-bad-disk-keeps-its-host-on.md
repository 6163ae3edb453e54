# Bug 684: a host with a bad disk did not power off without masters

**Found by** a check of the fix of [bug 624](624-the-last-host-stays-on.md).

**The cause.** Only the root said that another holder had closed its disk, and only a leader that a record was current.

**The first fix.** An owner now tells the other holders itself that it has closed its disk. Once the time for moves is over, and
[no owner has masters](706-hosts-in-turn-stall-at-the-third.md), an old record will do, if a holder on it has itself
said that it has read that very value.

That holder may have been dismissed without either's knowing. But then another has taken its place, and each such owner
has answered, or has seen to its copies in its own stop. That leaves one that has died. So the record must have been
current at some time since the last death that this owner has heard of.

**Not chosen.** To require a grant of the latest epoch: the last masters hand their shards over as they go, which ends every epoch.

That owner still stayed if a host died unheard as the quorum went or later, or if it restarted without masters itself.

**The second fix** was [receipts](../stops.md#receipts), which lay in the kept pool. They lost values three times, and [were removed](../stops.md#receipts-removed).

**Open.** Without a quorum of the masters, an owner that holds values and has no sound disk stays until it is killed. It loses no more then than if it had gone. An order that says that the fleet shuts down could end the stall where an operator gives one.

**The tests.** `test_a_host_with_a_bad_disk_powers_off`, and `test_an_owner_with_a_bad_disk_stops_after_the_masters_have_crashed`.
