# Bug 652: a loan ended before a far link had got going

**Found by** an earlier check, which saw reads of 2 MiB time out at round trips of 320 to 400 ms.

**How it showed.** With packets held back in a TUN device, a `get_many_into` on a new link took 3.0 s at 200 ms and 4.1 s at 400 ms. None reached its timeout of 5 s there.

**Cause.** A loan's time allowed for the bytes, but not for TCP's slow start. Its link was closed after 0.7 s, perhaps twice, and the read began again through the pool.

**Fix.** A loan also lasts for the round trips that a new link needs. At 400 ms the slowest read takes 3.2 s, which is eight of them, and no link is closed.

**Test.** `DirectReads.ALoanLeavesAFarLinkTimeToOpenItsWindow`.

**Cost.** A stopped worker keeps a far holder's blocks in place for that much longer, within the transfer's lease.
