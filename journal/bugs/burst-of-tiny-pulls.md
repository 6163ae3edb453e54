# A burst of tiny pulls failed healthy links

**Found by** the audit of 3b8f549's tests and documents.

**How it showed.** 24,000 pulls of one source at once ended as unreachable.

**Cause.** The receiver put every ask into its link's outbox at once, and took 512 KiB there for a peer that had stopped
reading. The source also closes a link with more than 16,384 open asks, which the receiver did not know.

**Fix.** A link has at most 4,096 asks open, and the rest wait their turn. The outbox's limit is now 8 MiB, and only bounds
memory, so that the notes of a full write window fit. `ClogDetector` already finds a peer that does not read.

**Test.** `MorePullsThanASourceTakesAtOnceFailNoLink`.

**Cost.** A link to a stopped peer can hold more memory, for the 3 s until it is retired.
