# Sliding an empty value gave memmove a null pointer

How it was found is not recorded.

**How it showed.** As undefined behaviour only.

**Cause.** `Pool::bytes` gave a null span for an empty extent.

**Fix.** It gives an empty span in the pool, to every caller.

**Test.** `PoolTest.AnEmptyValueHasAnAddressThatMemmoveTakes`.

**Cost.** None.
