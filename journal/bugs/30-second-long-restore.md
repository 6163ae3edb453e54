# Bug 30: a long chain was restored once, and then gave nothing

**Found by** the review of 3b8f549's clients and owners.

**How it showed.** The first restore of a chain that was larger than the room in a pool gave every block. Each later one waited
2 s and gave none, with no error. Among pins, a first restore could come up short too.

**Cause.** A read held every block that it found cached, even beyond its budget. The chain's far end filled the pool, so there
was no room for its first block, and the client took that for the end of the prefix. Among pins, the blocks within the budget
were enough for the same.

**Fix.** A read lets go of whatever lies beyond its budget. When room is lacking it gives way, as in
[bug 33](33-reads-wait-for-each-other.md). A stream is not told of blocks behind one that has no room, since it would keep them.

**Tests.** `test_room_for_reads.py`. The scenario `long-streams` and the simulator's `stream_every_value` demand whole chains again.

**Cost.** Where less than a budget is free of pins, each round waits about 50 ms before it gives way.
