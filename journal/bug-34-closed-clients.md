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

## The fix let a closed client's open slot go to another worker

Once the owner had ended a closed client's reservations, only the lease table kept its open slots, and an overwritten table holds nothing.
The slot's room then went to other values while it was still mapped for writing. The pool now remembers which slots a client may have left open,
and holds those if its table is overwritten, until the worker ends. That takes a bit for each slot of the pool, for each such client.
The test is `test_a_slot_that_was_left_open_goes_to_no_other_when_its_lease_table_is_overwritten`.
