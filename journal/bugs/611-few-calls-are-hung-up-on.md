# Bug 611: the owner hung up on a client with few calls in flight

**Found by** a check of the clients.

**How it showed.** Beside 129 other clients, one thread made 100 gets that timed out under a paused owner. Or 64 threads each put a long batch. The client lost its connection and its slots.

**Cause.** A call that has timed out keeps its mailbox, and a batch takes several. The client could only guess how many the owner had memory for.

**Fix.** The owner covers 16 mailboxes beyond the last that a client has named, if it can, and writes the number into the lease table. The client waits for a mailbox within it.

**Test.** `test_calls_beyond_the_owners_memory_are_not_hung_up_on`.

**Cost.** A first burst beyond 64 calls waits a millisecond or so for each 16 more.

## Older clients

They know nothing of that number. But a client empties a mailbox before it names it, so its first page is in memory already, at the client's cost. Beyond its allowance
the owner asks the kernel whether that is so, and answers whatever fits that page: any write, and a read or a reservation of up to 128 keys. A longer one fails alone, with no
effect. Only a worker that has not touched the page is hung up on. `test_nor_are_those_of_an_older_client` shows it.

An owner of 0.2 still hangs up on any client.
