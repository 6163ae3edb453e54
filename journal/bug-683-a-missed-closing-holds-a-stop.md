# Bug 683: an owner with a bad disk stays if it has missed another's closing

**Open.** Found by a tester of the second fix of bug 352, which caused it. The owner was paused while the other holder
stopped, or restarted afterwards. Its own stop then did not end. Nothing is lost.

**Cause.** It counts only on copies that it has had read back. `ReadBacks` reads nothing for a holder that does not
answer, and what `ClosedDisks` knows ends with its process.

**Not tried.** The closing owner could read all that it shares with such a holder, and the root could carry that word. The
fix stays, since the bug before it lost values.

The test is `test_an_owner_with_a_bad_disk_goes_after_the_others`.
