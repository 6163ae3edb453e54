# Bug 44: a child that was forked during an attach kept the whole pool

**Found by** the review of 3b8f549's clients and owners.

**How it showed.** One thread attached while another forked. The child had the pool's descriptors for life, so the pool stayed in
memory after its owner had ended.

**Cause.** The descriptors were open from the first message of the handover until all were mapped, and each mapping existed for a
moment before its fork fence.

**Fix.** A fork waits from the receipt of a message's files until they are mapped, fenced and closed. Nothing waits for the owner
meanwhile. A handover that is given up empties its socket, since a child may have that too.

**Test.** `test_a_child_that_is_forked_during_an_attach_gets_none_of_the_pool`, in `tests/cluster/clients/test_closed_clients.py`.

**Cost.** A fork can wait for a few calls of `mmap`.
