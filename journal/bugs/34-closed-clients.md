# Bug 34: a closed client kept all that was on its way to it

**Found by** the review of 3b8f549's clients and owners.

**How it showed.** A worker closed its client in the middle of a stream, and kept one view. The owner's answer leased the rest of the
prefix to it, and nobody dropped those leases. Four such views held a whole pool. Late reservations stayed likewise.

**Cause.** The client's thread gives back what late replies bring, and ends with the client. The owner kept everything in a
worker's name until it had departed, which a view prevents.

**Fix.** When its last call has ended, a retired attachment marks its lease table as closed. In a closed table only views count.
So the owner can end the worker's reads and reservations, and what the worker can
still touch stays leased.

**Tests.** `tests/cluster/clients/test_closed_clients.py`, and `Lifetime.ASlotKeepsItsBufferAndNoRoomAfterItsClientCloses`.

**Cost.** The room comes back at the gateway's next survey, within half a second.

## The fix let a closed client's open slot go to another worker

Once the owner had ended a closed client's reservations, only the lease table kept its open slots, and an overwritten table holds nothing.
The slot's room then went to other values while it was still mapped for writing. That cannot happen now that
[a slot's buffer is private](27-stray-writes.md#a-late-dma).
The test is `test_a_slot_that_was_left_open_shares_no_bytes_with_the_values_that_get_its_room`.
