# Bug 34: a closed client kept all that was on its way to it

**How it showed.** A worker closed its client in the middle of a stream, and kept one view. The owner's answer leased the rest of the
prefix to it, and nobody dropped those leases. Four such views held a whole pool. Late reservations stayed likewise.

**Cause.** The client's thread gives back what late replies bring, and ends with the client. The owner kept everything in a
worker's name until it had departed, which a view prevents.

**Fix.** When its last call has ended, a retired attachment marks its lease table as closed. In a closed table only views count,
and a slot counts as a view while it is mapped. So the owner can end the worker's reads and reservations, and what the worker can
still touch stays leased.

**Tests.** `tests/regressions/test_closed_clients.py`, and `Lifetime.ASlotKeepsItsRoomAfterItsClientCloses`.

**Cost.** The room comes back at the gateway's next survey, within half a second. The oldest lease in the status may now be an open slot.
