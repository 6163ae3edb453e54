# A master's lap overran its limit within one frame

**Found by** the audit of 3b8f549's tests and documents.

**How it showed.** `poolkv-sim --overload` lost a lease in about one seed of 200.

**Cause.** A link thread decided once for each frame whether to serve its reads. A few large frames made a lap of half a second.

**Fix.** The shedder keeps what a read has cost in the last three frames of 16 reads or more, and counts the least of those for each
read that it admits. So it can stop within a frame, and still reads no clock there.

**Test.** `ALapIsCutShortInTheMidstOfAFrame`.

**Cost.** An overloaded master refuses reads slightly sooner.
