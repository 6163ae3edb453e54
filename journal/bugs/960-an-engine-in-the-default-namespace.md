# Bug 960: a clear missed an engine that had fallen back to the default namespace

**Found by** reading.

**How it showed.** In a fleet with 1,024 namespaces, an engine that could not have its own saved and hit in the default one. No clear of its namespace reached those blocks, so it could go on hitting on what an operator had cleared.

**The cause.** The fallback kept engines working during an upgrade from 0.1. [K14](K14-a-clear-after-an-upgrade.md) was its first bug.

**The fix.** There is no fallback. Such an engine misses, logs why, and asks again every 5 s. A clear asks at once, and fails if there is still no room.

**The test.** `test_an_engine_misses_until_the_fleet_has_room_for_its_namespace`, which fills a real fleet.

**The client of 0.3** still had this bug, and 0.4 admitted it. [Release 0.5 refuses it](../only-format-13.md): `test_an_earlier_client_gets_no_hit_and_is_told_to_upgrade`.
