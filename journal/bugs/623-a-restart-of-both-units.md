# Bug 623: a restart of all of a host's units drained its owner

**Found by** a check of the operator's tools, under a real systemd.

**How it showed.** `systemctl restart 'poolkv*'` on one host of three ended 53 of 300 values. A fleet's only owner did not restart at all.

**The cause.** The keeper goes as soon as it knows that the owner has the pool. The owner looked for a keeper just once, before the next had started, and so drained.

**The fix.** With `--await-keeper`, which the unit sets to 30 s, a restart waits for the next keeper, and the owner serves meanwhile. The time counts from when the pool
was last kept, so a host that has long had no keeper waits for none. The keeper's unit has no start limit any more, which refused the sixth restart in ten seconds.

**What else was weighed.** An owner that is restarting could refuse to let its keeper go, but the keeper's signal may come first. To wait by default would delay each
drain on Kubernetes, where the keeper's end is the only sign that the node is going down.

**The tests.** `test_a_restart_of_both_units_keeps_the_pool` and `test_no_number_of_restarts_leaves_a_unit_down`.

**The cost.** A restart just after the keeper was stopped for good begins to drain up to 30 s later.
