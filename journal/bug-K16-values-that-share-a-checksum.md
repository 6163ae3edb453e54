# Bug K16: values that end in their own CRC32C share one checksum

**Found by** a reading of the journal, and shown by a tester of the clients.

**How it showed.** One such value is written over another's copy in memory, and a read gives the wrong bytes.

**Cause.** Only CRC32C guards bytes in memory. It is linear, so no seed tells such values of one length apart.

**Fix.** **Open**, and not attempted. It takes another hash in records, in the index and on links, while older clients still compute CRC32C.

**Test.** `test_a_misplaced_value_is_not_taken_for_another` is expected to fail with such values.

**Cost.** None yet.
