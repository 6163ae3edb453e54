# Bugs 1443 and N27: calls waited for the scheduler's ticks beside busy cores

**Found by** a tester of the limits. N27 had failed twelve tests in CI, which was then given quieter cores.

**How they showed.** Beside one thread that computes, a remote read of 32 KiB took 3.7 ms instead of 0.4. Beside loops at idle priority, a
put took 9 to 14 ms instead of 0.9.

**The cause.** A thread that polled for an answer yielded its core, and so did those that copied saves. The threads for saves and large
reads ran as `SCHED_BATCH`, which takes no core as it wakes. Each of those had gained a little on idle cores.

**The fix.** All three are deleted. Reads still go first, by their shorter slices. [The decision](../busy-cores.md) has the figures and the cost.

**The tests.** `BusyCores.*`, and `test_no_thread_that_a_call_waits_for_runs_as_a_batch`.
