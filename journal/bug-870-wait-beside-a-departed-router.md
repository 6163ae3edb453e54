# Bug 870: `poolkv wait` never passed once a router had left

**Found by** a fixer of [bug 813](bug-813-departed-routers-hold-a-roll-call.md), who followed a lead.

**How it showed.** A cache-only owner was stopped with SIGTERM. `poolkv wait` for any other node then ran into its timeout, with "silent owners", and so held up a rolling restart.

**Cause.** Every silent owner was a problem, though the manual lets such a one come and go.

**Fix.** A cache-only owner that has left in order is a warning, which says that roll calls and upgrades still count it. One that has crashed is a problem as before, and so is a holder that has stopped. To wait for it by name still waits.

**Tests.** `test_wait_passes_beside_a_router_that_has_left` failed before. `test_a_router_that_has_crashed_is_a_problem` guards the other side.

**Cost.** A script that restarts such an owner must name it to `poolkv wait`. `PoolkvOwnersSilent` still fires until it is removed.
