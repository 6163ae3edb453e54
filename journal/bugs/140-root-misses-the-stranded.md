# Bug 140: the root's leader never heard a stranded master

**Found by** a check of the core. It is a rest of [bug 116](116-a-retired-disk-keeps-its-shards.md).

**How it showed.** The hosts of the root's leader, and of all the voters of a shard that it was not in, were replaced while those voters stood still for some seconds. That shard then served nobody, for good.
The status advised `poolkv reset`, which was refused. Nothing was lost. It was shown only in fleets that were formatted with `--accept-loss-by-a-minority`.

**The cause.** Only the root's leader can take a stranded master in, and that master tells only those to which it has a link. It had missed the leader's new address.
The leader dialled a former address only for a disk that voted in one of its own groups.

**The fix.** A master that hears a stranded one passes that on. The root's leader then dials that disk's [former address](99-old-hosts-lose-each-other.md), until three seconds after the last such word.
The word only makes it dial: it still takes in none that it does not hear itself.

**The test.** `test_a_shard_moves_on_though_its_only_voter_has_missed_the_new_host_of_the_roots_leader`. The check's cases, with three masters and with seven, hold too.

**The cost.** Masters have one more message, which is sent only while one is stranded.

**Not chosen.** Letting the root's leader dial every former address for good. Those hosts may by now belong to another fleet.
