# Bug 870, which was none: `poolkv wait` does not pass once a router has left

**Found by** work on [bug 813](813-departed-routers-hold-a-roll-call.md), which followed a lead.

**How it showed.** A cache-only owner was stopped with SIGTERM. `poolkv wait` for any other node then ran into its timeout, with "silent owners".

**Tried, and undone.** Such an owner became a mere warning. But "Healthy." promises that every owner serves (O2), and a script that restarts routers relies on that: a check saw `wait` pass after SIGUSR2 too. A roll call also counts them, so they are a problem until `poolkv remove`. The manual says so.

**Test.** `test_a_router_that_has_left_is_a_problem_until_it_is_removed`.
