# Bug 674: a stopped owner does not write its last witness record

**Found by** a check of [bug 18's fix](18-old-backups.md#witness-records). Every write since a backup fell into
the 100 ms before all owners were stopped. The backup was restored, nobody objected, and it elected.

**Cause, by reading.** Only the periodic tasks give the writer a record, and no way out gives it a last one.

**Fix.** Both ways out do, and wait for the write. A hung folder costs a stop one second.

**Test.** `test_owners_that_stop_just_after_a_put_object_to_a_backup`.
