# Bug 1006: an old value was lost though its disk had it

**Found by** `test_a_disk_has_the_right_bytes_of_a_copy_in_memory`, which failed in about one run of 24. No release had it.

**The cause.** In [the migration of second CRCs](../second-crc-migration.md), an heir answered from a row that it had yet to
claim. The shard committed that CRC, the copy in memory proved bad by it, and an unclaimed row does not count as a copy. So
the only holder disowned the value.

**The fix.** The question has the row claimed, and is answered only when it comes again, a second later. To disown nothing
beside an unclaimed row was the other option. It would leave a bad copy unrepaired for as long as a disk is in doubt.

**The test.** `test_so_has_a_disk_whose_rows_are_yet_to_be_claimed` failed in 2 of 4 runs without the fix, and in none of 4
with it. The first test then passed 100 runs.
