# Bug 56: a master does not catch up while its link to another stays down

**Open.** No answer was wrong, and no value was lost.

**How it showed.** The simulator's seeds 97102333 and 97105489 fail at 8aac36b. In both, a master's host is replaced, the fleet heals, and then the link
between two other masters is cut and left so. One of those two comes to lead groups, and 40 s later the other has not caught up.

**The cause** has not been traced. Our guess is that it needs something from the very leader that it cannot hear, and that nothing makes that one hand over.
The simulator may also ask too much here, since it has judged this phase only since [bug 7](bug-07-frozen-roster.md). No fix has been tried.

**The test.** `test_a_master_catches_up_though_its_link_to_another_stays_down`, in tests/regressions/test_simulated_seeds.py, runs both seeds.
