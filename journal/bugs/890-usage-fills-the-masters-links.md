# Bug 890: counts of usage filled the masters' links

**Found by** a check of the fix of [821](821-a-late-link-passes-the-pin-quota.md), which caused it.

**How it showed.** With 1,000 namespaces and one quota, three masters sent 10 MB a second, and not 0.8. On a network of 50 Mbit/s, puts fell to a tenth.

**Cause.** An answer has 32 bytes for each shard and namespace, and was sent ten times a second whatever its size.

**Fix.** After an answer, a master rests for 2 µs a byte, so it sends at most 500 kB a second. An older count is safe, since grants stay charged until one includes them.

**Not chosen.** A sparse answer, which would not help once the namespaces have values.

**Cost.** With three masters and 48 shards, counts grow older beyond 100 namespaces: about a second at 1,000, and by arithmetic ten seconds with 512 shards. A pin near its quota waits that long for its verdict, as does every pin under a quota after a failover of the root. Eviction heeds a quota that much later.

**Test.** `test_a_quota_among_many_namespaces_fills_no_link`.
