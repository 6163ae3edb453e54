# Bug 978: a repair made a bad copy agree with itself

**Found by** reading [the migration of CRCs](../second-crc-migration.md) beside the repairer.

**How it showed.** One of an old value's two copies had been overwritten by another value with its CRC32C. The good holder started late. Repair replaced it with a copy of the bad one, the two agreed, and a get gave the wrong bytes.

**Cause.** Owners declined to move such a value, but not to repair it. Repair waits only 2 to 60 s, so a slow boot was enough.

**Fix.** Until a value has its second CRC, repair replaces only a holder that is gone.

**Cost.** While a holder is away, its old values are neither read nor repaired. So it is while a holder's disk hangs or fails, as before: 32 values on such a disk still gave `Retry` after 130 s.
The operator starts, mends or removes that owner, and the status counts the values. To go by the one copy after a longer wait would only move the wrong answer.

**Test.** `test_no_repair_takes_the_place_of_a_holder_that_is_late`.

## The rest, closed in 0.5

**Found by** listing what the project's own files admit: that cost broke the promise that one fault stops no read.

**Fix.** Only a value whose CRC32C others share needs the comparison. For any other, the shard commits the second CRC from the copies that it can have: at once if a holder is silent, and after 3 s if one does not answer. Reads and repair then go on.
The change is the leader's alone, so owners of 0.4 gain too.

**A wrong guess** was that one constant marks those values, the CRC of all bytes that end in their own. But a value of 256 such records has another, and that is the very value of the tests.
So the shard works out the CRC of each way to cut the size into equal records.

**Cost.** Records of unequal size that end in their own CRC32C are not recognized. If a stray write has put one such value over another, and all other holders are away, the bad copy gets the second CRC. `poolkv remove` of those holders always did the same.

**Test.** `test_a_value_with_a_crc_of_its_own_waits_for_no_holder`.
