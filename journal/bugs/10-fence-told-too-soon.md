# Bug 10: a fence was told before it held

**Found by** the review of 3b8f549 that went through its admitted limits.

**How it showed.** A stopped owner's workers went on hitting for 0.9 s after `poolkv remove` had returned and `poolkv events` had told of the fence.

**Cause.** Both spoke when the root committed the fence. The shards hear of it later, and the leases that they have granted run on.

**Fix.** Each shard's leader says up to which version of the root all fences hold. That is its roster's if its last fence is settled, and
otherwise one that it has had for a whole lease, so that an owner in a loop of crashes cannot keep earlier fences from being told. `poolkv remove` and
`poolkv events` wait until every shard has said so. Masters also name a fenced holder or relay to readers only as a vacancy, since a reader that is
cut off from the root would still pull from it.

`poolkv status` at first still said "removed" from the order on. It now says "removing" until the fence holds, and whenever it cannot ask every shard.

**Tests.** `test_fences.py`, which fails on the old daemons, and the simulator, which catches `await-fence`. The vacancies have only a unit test.

**Cost.** `poolkv remove` took 1.2 s instead of 0.02. While a shard has no leader it ends with an unknown outcome, and the root's events wait.
A fence may be told after the repairs and losses that it caused.

**What failed.** At first the holders were hidden from a fenced asker too. It then dropped a copy that the record still named, which the simulator found.
