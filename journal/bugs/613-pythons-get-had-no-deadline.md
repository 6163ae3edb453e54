# Bug 613: Python's `get` verified a hit of any size, whatever its timeout

**Found by** a reading of the code, and shown by a check of the clients.

**How it showed.** `get(timeout=0)` verified 64 MiB, and held the GIL meanwhile.

**Cause.** It first tried `get_if_local`, which dates from before views were verified.

**Fix.** That way takes only hits that are trusted, or have up to 2 MiB.

**Test.** `test_a_get_verifies_no_large_hit_after_its_timeout`.

**Cost.** A larger hit is looked up twice, and gives up the GIL.
