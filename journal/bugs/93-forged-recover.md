# Bug 93: masters obeyed a forged `recover` without asking anybody

**Found by** a review of the fixes of bugs 17 and 49.

**How it showed.** Of three masters, b had been down for some puts, and c came back on a backup. a had them all, and was cut off from the other two, while the owners
that had seen the puts were paused. `poolkv recover --without a` was refused, since a new owner heard a. The same order, sent without the tool, was obeyed.
The new owner got not-found for 96 of 96 pinned values, and when the network was mended, both shards stopped.

**The cause.** Only the tool asked the owners. The order also said whom a census must include, so a forger could leave out even a master that was linked, and only slow.

**The fix.** A master ignores the order while no owner reaches it, or while one hears a disk that the order leaves out. It adds the masters that it is linked to to those
whom the census must include. The tool says so beforehand if no owner reaches a master that waits. And a master now logs any `recover` or `reset` that it ignores, with the reason.

**Tests.** `tests/regressions/test_forged_recoveries.py`, `ForgedOrdersTest`, `NodeTest.NoOrderGivesUpAVoterThatIsLinkedButSlowToAnswer`, and rules 5 to 7 of `recover.pml`.
The sabotage switches are `ask-owners-to-recover` and `hear-linked-masters`.

**The cost.** `recover` needs an owner that reaches each master that waits, as `reset` did. If all are down, or all masters have moved, the operator starts one.
A master that hangs is given up only once its links have ended, which takes 5 s. No format changed.
An empty master whose disk has stalled or is full does not hold the order up. We tried both, before and after it had met the others, and `recover` took under 3 s.

**What failed.** At first a disk that the order called empty counted as left out. In the simulator, owners still heard a removed master that had no replica left, so no order was ever obeyed.
The census now just includes it. And every master needed an owner, though they stop calling a disk that is being removed or succeeded, which may still have a vote. One that knows that it is on its way out
now needs none. It still waits for those that it is linked to, and the other restarted voters still ask their owners.

**What was left, and why.** If the masters are cut off from that voter together with all the owners that reach them, then all that they hear is the same as after the loss of its host
and of the other owners, when the order must succeed. They cannot ask that every owner be heard or named, since a forger would name them all. It does harm only beside a backup,
and only to owners that have not seen the later writes. `test_nor_does_one_that_is_cut_off_together_with_a_new_owner` showed it.

## How it ended

No key can forge the order any more, since [it is a file in the master's data folder](../roll-call.md#the-four-rules). So masters can ask that most owners be heard or named, and they do.
That test passes, in test_giving_masters_up.py, and `test_no_order_from_afar_gives_up_a_voter` sends the old order. The cost is that `recover` needs the masters' hosts.
