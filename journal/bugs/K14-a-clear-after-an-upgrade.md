# Bug K14: a clear just after an upgrade missed some of an engine's processes

**Found by** a reading of the known issues.

**How it showed.** For 5 s after an upgrade from 0.1 was finished, a process could stay in the default namespace, and hit there after a clear of its own.

**The cause.** It asked for its namespace only every 5 s.

**The fix.** While the fleet's format has no namespaces, it asks its owner before each call.

**The cost.** One local connection for each call, until that upgrade is finished.

**Since then** the fallback [has gone](960-an-engine-in-the-default-namespace.md), and this test with it.

**The tests.** `test_it_moves_into_its_namespace_once_the_upgrade_is_finished`, which no longer shortens the interval.
