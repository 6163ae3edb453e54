# Bug K4: a kill during a slide lost the copy, and a deleted socket the pool

**How it showed.** A review of the known issues: "repaired from the other copies" fails with one copy, or if all holders crash.

**The cause.** A block slides over its own bytes, so its row was cleared meanwhile.

**The fix, and its cost.** It slides in pieces that are no longer than the way, and notes its progress beside the table, which costs one store a piece. The row keeps the old place. An heir finishes the slide only if the old place fails the checksum and the two parts together pass it. So a stale note does no harm, even after 0.2 has had the pool.

**Test.** `AKillAtAnyInstructionOfASlideLeavesItsBlockWhole`.

**A deleted socket.** A keeper makes it again within half a second. An owner that started before then found no keeper, and replaced the pool. To wait always would delay every start without a keeper, and an abstract socket does not reach from one pod to another.
So a keeper now locks a byte of the socket's folder, and an owner that sees that lock waits for it, and after 20 s [refuses to start](875-a-keeper-out-of-reach.md). The test is `test_a_pool_outlasts_a_crash_while_its_keepers_socket_is_missing`.

A keeper of 0.2 holds no lock. If the whole folder is deleted, the pool is not kept, as its metric says.
