# Bug 1601: the status did not say that old daemons held the way up

**Found by** a tester of the way up to 0.5, before its release.

**How it showed.** With masters of 0.5 and owners of 0.3, `poolkv status` took the owners for lost, and advised against restarting them. Only the logs named the format.

**Cause.** The masters refuse those owners' links, so the tool saw only absent owners.

**Fix.** If a fleet of an older format has any problem, the first line gives the way up, and says that it comes before the rest.

**Cost.** None. The other advice stays below it, since a fleet of 0.4 in that format may need it. An order to such masters still times out, and has no effect.

**Test.** `test_the_masters_rise_once_the_last_old_owner_has_stopped`.
