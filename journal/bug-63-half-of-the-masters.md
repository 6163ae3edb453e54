# Bug 63: half of the masters restart, and the fleet waits for an order

**Found by** the independent check.

**Open.** No answer was wrong, and no value was lost.

**How it showed.** In a storm of faults on four masters, one lost its disk and a second restarted before the first had a successor. The other two ran
throughout. No group had a leader 75 s later, and the status asked for `poolkv recover --without`. The documents gave that case only for a majority of restarts.

**The cause.** A restarted replica [gets its floor](../docs/consensus.md#coming-back) from a commit without it, or from every voter. Two of four commit nothing,
and the lost disk never answers. An empty disk used to stand in for it, until the fix of [bug 15](bug-15-empty-disk-gives-up.md). The same goes for three of six.

**What might mend it.** Every quorum of three has one of the two that never restarted, so their word alone should do for a floor. That is a third way of
coming back, which needs its model and its sabotage switch. It has not been tried.

**The test.** `test_four_masters_resume_by_themselves_after_a_lost_disk_and_a_restart`, in tests/regressions/test_even_fleets.py. It passes at 3b8f549.
