# Bug 92: a simulated owner objects to a sound master

**Found by** the simulator, in one of 8,000 fresh seeds at 6f9748f.

**Open.** The cause has not been traced, and no fix has been tried. It may lie in the simulator's own check. No answer was wrong.

**How it shows.** `poolkv-sim --seed 320007500 --verbose`. Just after the healing, with one link between masters left cut, a master's status named an
owner as having seen what it lacks. On real processes too, testers saw the status say that of a master that only lagged.

**The test.** `test_no_simulated_owner_objects_to_a_sound_master`.
