# `under_replicated` counted copies

**Found by** the audit of 3b8f549's tests and documents.

**How it showed.** The status said that 136 values were short of copies when 68 were.

**Cause.** A shard counts each owner's copies, and added up those of the owners that were away.

**Fix.** While any copy is missing, the leader walks its records in paced laps (`shard_leader/shortfall`). The counts of copies bound the result, so
it is zero exactly when nothing is missing, and exact at once with one owner away. With more it may be a lap behind.

**Tests.** `test_a_value_that_lacks_two_copies_is_counted_once`, which fails on the old daemons, and `AValueThatLacksTwoCopiesIsOneValueShort`.

**Cost.** A leader reads 64 pages of records every 100 ms while its shard is short.
