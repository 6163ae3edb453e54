# Bug 415: a removed namespace's values are served

A check of the masters found that a new client hit removed values for seconds, if their name came back under another id.
Hits were suspended by the id that a worker was told. Suspending at each bind would miss a worker that is bound before the
shard's `Cleared` comes. Now each index entry has its id, and a hit is judged by that.

**Cost:** 0.2's clients cannot read that id, so in any named namespace they ask their owner during any clear's walk.
**Tests:** `test_removed_namespaces.py`, and rule 16 of `clear.pml`.
Without `judge-hits-by-entry`, the simulator's `--clears` fails within some 20 seeds, and the fault harness's `removals`
found 63 of its 64 keys stale. That needs a Python client built with `POOLKV_SABOTAGE`, so it was run by hand.
