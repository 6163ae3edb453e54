# Bug 650: a put timed out because the fleet had too many namespaces

**Found by** a reading of the code.

**How it showed.** A client's namespace was removed, and another took the last of the 1,024 places. Each put then took its whole timeout, and said to try again. No answer was wrong.

**Cause.** The owner waited for the name to come back.

**Fix.** It refuses the put once it knows that no place is free, and says so.

**Test.** `test_a_put_says_why_its_namespace_cannot_come_back`.

**Cost.** None. Older clients are refused as soon, but in the old words.
