# Bug 660: an heir checked only half of a kept copy's checksum

**Found by** a check of the fix of K16.

**How it showed.** A sealed value was written over another while the owner was down. Its heir kept the copy, and trusted views showed the wrong bytes.

**Cause.** A row had only the CRC32C. The record brought the rest after the heir's one check.

**Fix.** The row's `filler`, which a whole value does not need, holds the second CRC. The layout stays, so a rollback keeps the pool.

**Test.** `test_an_heir_that_trusts_its_memory_drops_it`.

**Cost.** None.
