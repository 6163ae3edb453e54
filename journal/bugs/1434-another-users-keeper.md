# Bug 1434: an owner believed another user's keeper

**Found by** a tester of bad input and roles.

**How it showed.** A process of `nobody` called itself `poolkv-keeper`, and held a table with the fleet's id. An owner that ran as root and had a new pool then exited, and advised a `--keeper` of that user's choosing. With a table of four billion rows it aborted.

**Cause.** The search for left pools went by process names in /proc.

**Fix.** [The search is gone](../only-format-13.md#a-pool-whose-keeper-is-not-on-record). The root has each keeper's place, and an owner reads no other process's files.

**Cost.** An owner whose settings have left its pool behind waits, where it exited.

**Test.** `test_an_owner_heeds_no_process_that_only_looks_like_a_keeper`.
