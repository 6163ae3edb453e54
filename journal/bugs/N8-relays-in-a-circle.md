# N8: relays waited for each other in a circle

**Found** in a run of 600 hosts, and then shown on 24 by a tester of the limits.

**How it showed.** Hosts restored views of a prompt while it was being saved. About once in 40 prompts, 7 to 16 of them stood still for 4 s.

**The cause.** A restore is granted the blocks behind a gap, and so becomes their relay. It drops them at the gap, and another worker asks again at
once. The leader then put that host at the end of the tree, behind readers that had been sent to it.

**The fix.** `Grants` remembers each reader's sources, and an owner that asks again goes before the first that names it.
[The decision](../fan-out.md#a-cycle-on-600-hosts) has the other options.

**The cost.** A grant takes 12 bytes in its leader instead of 4. The places behind such an owner shift by one, as they do when it leaves, so a relay
may then be named to more than four readers.

**The test.** `Grants.NoRelaysWaitInACircleHoweverTheyDropTheirCopiesAndAskAgain`.
