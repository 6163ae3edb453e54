# Bug K16: values that end in their own CRC32C share one checksum

**Found by** a reading of the journal, and shown by a check of the clients.

**How it showed.** One such value is written over another's copy in memory, and a read gives the wrong bytes.

**Cause.** Only CRC32C guards bytes in memory. It is linear, so no seed tells such values of one length apart.

| Option | |
|---|---|
| Seed the CRC with the key | The seed adds the same to both values' CRCs. |
| Leave out a value's last four bytes | Not for a value of many sealed blocks, or with a header. |
| The disks' XXH3 | Pieces of any size come on several links, and only a CRC's shares add up. Older clients need the CRC32C all the same. |
| A seal that only the holder knows | Direct reads pass no owner, and each commit would need another pass. |
| **A second CRC, with IEEE's polynomial, from the writer to every reader** | Together they are a CRC of 64 bits, and no library seals with both. |

**Fix.** A `Checksum` has both. The kernels fold modulo the product of the two polynomials, which takes the same instructions as before, and take each CRC of only
the last line. The second is a hint of format 12: where it is absent, only the first is compared. The layouts of rows stay. A kept pool's
[has it in its `filler`](660-an-heir-checked-half-a-checksum.md). A disk has its own hash, and learns it from the record. Nor has a mailbox, so a worker takes it from the index.

**Tests.** `tests/cluster/integrity/test_misplaced_values.py`. `CheckedCopy.*` compares every kernel with both definitions.

**Cost.** A record has 72 bytes in place of 64, and 4 more in each message. On one core of an EPYC with AVX-512, on a busy machine, the medians of three
alternate runs' fastest tries, in GB/s:

| | 4 KiB | 256 KiB | 2 MiB | 256 MiB |
|---|---|---|---|---|
| The checksum alone, before and after | 55, 42 | 60, 50 | 59, 48 | 27, 20 |
| With a copy | 36, 28 | 42, 42 | 44, 43 | 14, 14 |

With only AVX2, the checksum alone no longer uses the CRC32 instruction beside the folds. Without VPCLMULQDQ it takes two passes. Neither was timed.

## Older clients

They know only the CRC32C, so their owner does the rest.

- **Writers.** Before it sends such a put anywhere, it reads the bytes, compares the CRC32C, and adds the second CRC.
- **Readers.** It [verifies for those of 0.1](27-stray-writes.md#clients-that-cannot-verify).

**Tests.** `test_nor_is_it_taken_for_one_that_an_older_client_wrote`, `test_an_older_client_gets_the_other_holders_copy` and `OlderClients.*`.

**Cost.** An older client's put is read once more, on the owner's one scrubbing thread. Bug 27 has the figures.

**Still open,** each with a test that is expected to fail:

- A value from before `upgrade finish`. Format 11's records have no room for the second CRC, and to take it later would vouch for whatever lies there by then.
- A reader of 0.2, or one of 0.1 whose owner trusts its memory. To verify for 0.2 was built, and worked. It was undone, since it took away every local hit, and that
  [broke programs in plain use](780-older-clients-lost-their-hits.md).

Neither can be closed. All that was recorded of an older value is its length and CRC32C, which both values have. To compare its holders' copies would narrow the gap, but not for a single copy, and of two that
differ neither is known to be right. And a hit of 0.2 runs only released code.

## Closed in 0.4

That was a wrong guess: to compare the holders closes all but damage that every copy shares. [Old values are migrated](../second-crc-migration.md), and [older clients are refused](../old-programs.md).
**Tests.** `test_second_crcs.py` and `OldValues.*`.
