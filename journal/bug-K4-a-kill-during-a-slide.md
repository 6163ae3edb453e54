# Bug K4: a kill during a slide lost the copy (partly open)

**How it showed.** A review of the known issues: "repaired from the other copies" fails with one copy, or if all holders crash.

**The cause.** A block slides over its own bytes, so its row was cleared meanwhile.

**The fix, and its cost.** It slides in pieces that are no longer than the way, and notes its progress beside the table, which costs one store a piece. The row keeps the old place. An heir finishes the slide only if the old place fails the checksum and the two parts together pass it. So a stale note does no harm, even after 0.2 has had the pool.

**Test.** `AKillAtAnyInstructionOfASlideLeavesItsBlockWhole`.

**What remains.** A keeper makes a deleted socket again within half a second. An owner that starts before then finds no keeper, and replaces the pool. To wait would delay every start without a keeper, and an abstract socket does not reach from one pod to another. Test: `test_a_pool_outlasts_a_crash_while_its_keepers_socket_is_missing`.
