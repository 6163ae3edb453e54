# Bug 32: a data link's handshake had no deadline

**Found by** the review of 3b8f549 that tried it under load.

**How it showed.** An owner was stopped while its kernel took another's greeting, and the network between them then
failed for eight seconds. Long after it had healed, every put that needed that link was still refused.

**Cause.** The listener closed the connection unheard. The dialler had nothing unacknowledged and nothing more to send, so
TCP never found out, and all notes queued behind the handshake.

**Fix.** A link that has heard nothing after 16 sweeps, which are 8 s, is retired. Its notes are reported as lost, and
the next one dials again.

**Other waits.** These were read for the same fault. Control links count ticks for connecting, greeting, silence and
slow frames. An accepted data link has 5 s for its hello, and keepalives after that. Each ask has its transfer lease. A
dialled link that is open waits only for what it has asked. HTTP exchanges, the tool's sessions and a worker's attach have
deadlines. Those without one were a worker's requests with no timeout: see [bug 35](35-cancelled-calls.md).

**Tests.** `test_data_links.py`, and `NeverEndsItsHandshakeAndLosesTheLink`.

**Cost.** A peer that is stopped for long is dialled again every 8 s.
