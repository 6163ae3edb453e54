# Bugs 261 to 263: saves were shed without need

**Found by** a review of [the credit](../credit.md), after `test_a_rolling_restart_under_the_main_job` had failed on busy cores.

**261: a passing backlog.** A line that had stood for 312 ms shed saves with the default timeout. A restarted host's backlog does that, and so does any stall,
since the measured rate fades meanwhile. A line is now taken to last for at most a quarter of its age. A lasting overload is shed as before, but a second later.

**262: bulk loaders.** A program that only saves, from 32 threads on one core, lost 37 of its 100 chains, although the slowest took 1.8 s of its 5.
Release 0.1 sheds none of them. A refusal is quick, so such a program runs through its work while the line stands. Shedding is for the sake of restores,
so the short patience is now the default only for a client that has lately restored. All 100 are saved.

The other way was the whole timeout for everyone. A worker that saves on its requests' threads would then hold its restores up in every burst.

**263: behind larger blocks.** Puts that waited for room made a line, and smaller saves were shed although they would have passed it. That was
[bug 37](37-waiting-put-blocks-its-host.md) again. A save that the credit admits is no longer shed. `save_wait` knows no size, and still counts such a line.

**Tests.** `ASaveIsShedAtOnceBehindALineThatStandsAndAPutIsNot`, `test_a_worker_that_only_loads_stands_in_line_and_one_that_restores_is_shed`
and `ASaveIsNotShedBehindLargerBlocksThatWaitForRoom`.
