# Bug 821: with one late link between masters, pins passed their quota

**Found by** a check. Release 0.2 has it too.

**How it showed.** One master's messages reached the root's leader a second late. Under a pin quota of 8 MiB, 11 or 12 MiB were pinned.

**Cause.** That leader counted usage in replicas that only followed, and took each for 150 ms older than its latest beat's arrival. A late beat is older than that. So grants passed for counted before their pins were, and their room was granted again.

**Fix.** It counts only the shards that it surely leads. For the rest it asks their leaders, as it did where it had no replica, and dates each answer by its own question. No format changes.

**Test.** `test_no_pin_passes_its_quota_while_a_link_is_late`.

**Cost.** While any namespace has a quota, each other master that leads shards answers [up to](890-usage-fills-the-masters-links.md) ten questions a second, with 32 bytes for each shard and namespace. Behind a late link, a pin near its quota waits longer for its verdict.
