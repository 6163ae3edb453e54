# Bug 978: a repair made a bad copy agree with itself

**Found by** reading [the migration of CRCs](../second-crc-migration.md) beside the repairer.

**How it showed.** One of an old value's two copies had been overwritten by another value with its CRC32C. The good holder started late. Repair replaced it with a copy of the bad one, the two agreed, and a get gave the wrong bytes.

**Cause.** Owners declined to move such a value, but not to repair it. Repair waits only 2 to 60 s, so a slow boot was enough.

**Fix.** Until a value has its second CRC, repair replaces only a holder that is gone.

**Cost.** While a holder is away, its old values are neither read nor repaired. So it is while a holder's disk hangs or fails, as before: 32 values on such a disk still gave `Retry` after 130 s.
The operator starts, mends or removes that owner, and the status counts the values. To go by the one copy after a longer wait would only move the wrong answer.

**Test.** `test_no_repair_takes_the_place_of_a_holder_that_is_late`.

**Still open.** That cost is a stall: one holder that is away stops the value's reads. A way round it [gave wrong bytes](1631-an-old-value-settled-on-one-copy.md).
`test_an_old_value_is_read_while_a_holder_is_away` is expected to fail.
