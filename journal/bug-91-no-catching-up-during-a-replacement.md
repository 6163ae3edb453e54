# Bug 91: a simulated master does not catch up past a cut link

**Found by** the simulator, in one of 8,000 fresh seeds at 6f9748f.

**Open.** The cause has not been traced, and no fix has been tried. It may lie in the simulator's own check. No answer was wrong.

**How it shows.** `poolkv-sim --seed 320003898 --verbose`. A master was being replaced, and its former disk was lost. Then the link between two others
was cut and left so, and one of those restarted. It had not caught up 40 s later, even after `poolkv recover`. This may be what is left of [bug
56](bug-56-no-catching-up-past-a-cut-link.md).

**The test.** `test_a_simulated_master_catches_up_past_a_cut_link_while_another_is_replaced`.
