# Bug 1600: a master's stall passed for the silence of old daemons

**Found by** a tester of the way up to 0.5, before its release.

**How it showed.** Most daemons were new, and one owner of 0.3 still ran. The root's leader stood still for 4 s, and then raised the format, which closed the way back. No value was lost.

**Cause.** [The 3 s without an old daemon](../only-format-13.md) went by the clock, though the master had not listened meanwhile.

**Fix.** They are counted in ticks of the thread that accepts links.

**Cost.** On a starved machine the rise comes later.

**Test.** `test_the_masters_rise_once_the_last_old_owner_has_stopped`.
