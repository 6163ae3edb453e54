# Bug 673: the manual promised a call back that needs `upgrade finish`

**Found by** a check of the fix of bug 136.

**How it showed.** In a fleet that 0.2 had founded, owners that had missed the last master's replacement stayed silent, and the manual no longer gave a remedy.

**Cause.** The summons is a new message, and so waits for format 12.

**Fix.** The manual says so, and has the remedy again. The programs are unchanged, so there is no test.
