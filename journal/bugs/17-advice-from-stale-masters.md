# Bug 17: masters that had missed a change of members advised orders that lost values

**Found by** the review of 3b8f549's masters.

**How it showed.** The masters that ran knew only of former members. They advised `recover --without` or `reset` for masters
that were indeed gone, and the tool took the order while the newcomer with the latest writes was only down.

**The cause.** The tool learnt who the masters are from the very disks that were out of date.

**The fix.** The tool refuses both orders until every master that could know better has been heard, or named in `--without`. It
knows of those from the root's state, from the stopped groups' logs, from its own `--masters`, and from the owners, who now
tell their list to any master with an older one. The logs and the status advise no order while a master is unheard that the
disks know nothing of. Otherwise their advice names every master that is unheard.

That the tool hears a master is not enough, since the others may not. So they give a voter up only in a census that includes
every master that the tool heard.

**Tests.** Those in `tests/cluster/recovery/test_giving_masters_up.py` that speak of a newcomer, `OrdersTest`, `MembersTest` and
`recover.pml`. The sabotage switches are `hear-every-master` and `hear-whom-tool-heard`.

**The cost.** The wire format changed. `recover` now needs every master of the fleet back or named, as `reset` did, and an address in
the tool's `--masters` that is out of date must be named or left out.

**Owners that are not heard.** With an old list, and the owners paused, the order was still taken. So the tool now needs each owner that the disks know of heard, or
named in `--without-owners`. A disk that restarts does not know that its last entry was committed, and so would miss the last owner to join. The root's leader therefore follows
each registration with an entry that does nothing. The test is `test_no_order_is_taken_while_the_owners_that_could_tell_of_a_newcomer_are_unheard`, and the switch `hear-every-owner`.
It costs the operator one more refusal whenever an owner is down.

At first an owner counted as heard if it reached only an empty disk, which it tells nothing of the newcomer. The order was then taken with no owner named.
Only a master of the owner's fleet can hear it now: `test_an_owner_that_reaches_only_an_empty_disk_does_not_count_as_heard`.

**What was left.** The tool's list is as old as the disks, each owner that they know is down, has restarted or has missed the change too, and no later owner reaches a master that runs, though [some owner does](93-forged-recover.md). The disks,
the list and all that is heard are then the same as after a power cut that cost one disk, with no newcomer, when the order must succeed. It is taken, and the newcomer's writes are lost.
`test_no_order_is_taken_while_only_owners_that_no_disk_knows_could_tell_of_a_newcomer` showed that.

## How it ended

Since [the roll call](../roll-call.md#the-four-rules) each master waits for most of its own owners, and itself judges an order, which is given on its host. That test passes: the old list's order does nothing, and every value is there once the newcomer is back.

A person can still excuse, on each master's host, every owner that knows better. [Nothing can mend that](../roll-call.md#a-backup-whose-witnesses-are-all-gone). The tests of the tool's checks were [replaced](../recovery-tests.md).
