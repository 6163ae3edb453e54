# Bug 45: refused puts were also counted as saved

**Found by** the review of 3b8f549 that went through its admitted limits.

**How it showed.** A fleet that refused all of 100 puts showed "100 saved, 100 refused", so its alert said 50%.

**The cause.** The metric and the status printed the count of attempts as that of saves.

**The fix.** An owner counts a save when its outcome is known. Attempts are now `poolkv_owner_puts_begun_total`, which one test had been using the wrong figure for.

**The test.** `test_a_refused_put_is_not_counted_as_saved`, in tests/cluster/operating/test_counts_of_puts.py. It fails at 3b8f549.

**The cost.** An owner's report has one more field. Nothing else was tried.
