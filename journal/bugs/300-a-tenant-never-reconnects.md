# Bug 300: a client of a named namespace never connected again

**Found by** [the closing check](../closing-check.md), in `all-owners` with namespaces, seed 104004.

**How it showed.** An owner was killed, and again while it started. Two of its clients then said for the rest of the run that it was not back. Its others went on.

**Cause.** A client's own thread notices that its owner has died. After a restart that thread also opens the namespace, and waited up to a day for the answer. So nobody watched the socket meanwhile.

**Fix.** That wait watches the socket too.

**Test.** `Lifetime.AnOwnersDeathEndsTheWaitForANamespace`.
