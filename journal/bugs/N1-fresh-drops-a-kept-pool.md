# Bug N1: `--fresh` dropped a kept pool with its last copies

**Found by** reading the journal, which admitted it. A tester of its leads then showed it.

**How it showed.** Both holders restarted with `--fresh`, and all 20 pins were lost.

**The cause.** The run dropped the pool before it met a master, to have memory for its own.

**The fix.** It leaves the pool with the keeper, and registers with a tiny one through [the
gate](../last-copies.md#evidence-that-still-holds-at-the-commit). Only then does it drop the pool and start again.

**The cost.** Such a start takes two incarnations, and about half a second more.

**The tests.** `test_fresh_drops_a_kept_pool_only_once_it_has_no_last_copies`.
