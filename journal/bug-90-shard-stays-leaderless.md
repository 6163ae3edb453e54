# Bug 90: a simulated shard stays without a leader

**Found by** the simulator, in one of 8,000 fresh seeds at 6f9748f.

**Open.** The cause has been traced only in part, and no fix has been tried. No answer was wrong.

**How it shows.** `poolkv-sim --seed 320007415 --verbose` complains that an owner is still named for a copy that it has lost. That is only because the shard
has no leader, 40 s after the healing. One of its three voters had lost its disk. A second was being replaced, restarted before that shard had moved, and was forgotten
by the root. The third ran throughout.

**What is known.** The shard has two sound logs of three, and one of them has no floor. That is [the wait for `poolkv recover`](bug-15-empty-disk-gives-up.md).
The simulated operator gives that order only where a log asks for it and the tool agrees, and it never did. We do not know yet which of the two held it back.

**The test.** `test_a_simulated_shard_resumes_after_a_lost_disk_and_a_restart_during_a_replacement`.
