# Bug 543: a needed master goes in a long pause

**Open.** Found by a tester of the latest fixes.
One master is down, a second stays at SIGTERM, and the third is paused for 15 s. The second goes. Though it is started
again, the roll call lets no put be saved until the first is back.

**Cause.** After `kPatienceWithElections`, `must_stay` takes a fleet without leaders for stopped.

**Not tried.** A master that stayed without leaders would also hold up the restarts that mend a fleet which has stopped.

The test is `test_the_fleet_resumes_after_a_pause_in_a_held_rollout`.
