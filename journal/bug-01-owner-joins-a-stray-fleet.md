# Bug 1: an owner joins a stray master's fleet

**How it showed.** `test_owners_take_nothing_from_the_leaders_of_another_fleet` failed now and then. With one master of
three formatted by mistake, owners that started while the other two were late said that they were ready, missed saved
values, and confirmed puts that nobody else saw.

**Cause.** An owner chose among the masters that had answered by its next tick, and then forgot its configured addresses.

**Fix.** It chooses only a fleet that more than half of its configured masters name, each counted once. No timer is involved.

That rule alone would strand every owner after `poolkv reset --without`, which may leave one master of three. So a fleet
keeps the id of its founding, its origin, through resets. An owner that hears of a later fleet of its own origin follows
it, and tells its next run which fleet that is. This replaces the guess that a master which changes its fleet on a live
link has been reset. An owner that had no link during the reset is no longer left behind, and the fault tests no longer
restart it.

**Tests.** `tests/regressions/test_choosing_a_fleet.py`, and `allegiance_test.cc`.

**Cost.** An owner cannot start while half of its configured addresses are down or out of date, even if the fleet works.
Its log and the guide say to correct `masters`. The wire version is 8 and the disk format 6.

**Not taken.** To wait a few seconds and then trust a minority only moves the bug. To trust a minority that says that it has
shrunk would let in a leftover of any earlier fleet that had shrunk.

**What is left.** Given only the address that a stray master holds, the tool takes that for the fleet. And owners follow
`reset --without` on one master's word, and empty their pools, while the masters that it names still serve them. If that master has been cut off so
briefly that it still leads the root, the tool resets only the shards that it does not lead, and their values are then missed.
`test_giving_orders.py` and `test_resets_of_one_master.py` have tests of the first two, which are expected to fail.
